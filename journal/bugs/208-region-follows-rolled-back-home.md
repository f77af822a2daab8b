# 208. A region followed a rolled-back home while the only relay that could object was down

**Found by** a model fixer, from the limit that the fix of [26](026-export-tombstones-and-late-load.md) had left.

**How it showed.** All log nodes rebooted on old disks. One relay was behind those disks, one was emptied, and the third was down. A deleted document was found again without a re-seed.

**Cause.** Relays wait for all their peers only at a restore, and the epoch after a rollback looked like any other.

**Fix.** A log node knows when nothing vouches for the disks: it has no witness, and finds no active majority. Until it has applied a new write, it marks the id of each epoch that it opens, and relays
treat that epoch as a restore if one of them is empty. The mark is in the id because 0.2.0 would drop a new component, and then see two histories.

**Tests.** `RestoredHomeTest`; the script `readpoint_region_follows_restored_history --rollback`.

**Cost.** A power loss of home equals a rollback. After one, a region that has both a dead and an emptied relay waits until the first is started or replaced. A marked id has 40 random bits instead of 64.

**Tried in vain.** At first relays waited whatever their disks, which stopped reads after ordinary faults ([251](251-home-reboot-blocks-region.md)).

**Limit.** With an old disk in place of the empty one, the region still follows. Every running node then has exactly the state of a run in which all lost power at the old position and one relay stayed
down, and there reads must resume. [297](297-old-relay-disk-vouches-for-rollback.md) drops that premise.

**Rejected.** Waiting after every election would stop reads after ordinary double faults. Deriving the mark from the jump of the Raft term would also mark `--force-recovery`, whose dead node
usually has one of the home region's relays; there the operator vouches for the disk. The fix of [269](269-lagging-node-leads-after-rollback.md) later chose it.
