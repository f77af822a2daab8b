# 151. Two of three relays that return after 30 s answer nothing while their region is cut off

**Found by** an independent model tester of the read point's fixes.

**How it showed.** A region was cut off and its three nodes were killed. Two started 35 s later, with their disks and without a reboot.
Every read got 503 for the 60 s observed. 0.2.0 answered after 0.4 s. A connected region waited 31 s, and did so again at each later restart
while the third relay was dead, because a relay that had taken home's floor wrote no witness.

**Cause.** The fix of [bug 6](006-watermark-falls-after-a-move.md) lets a relay's witness expire after 30 s, and treated an expired one as none.

**Fix.** The wait exists only so that a proof on another machine expires. Two kinds of witness now show that there is none, once a peer has
reported no later incarnation number:

- The witness of the last merge, at any age, because no other machine can have a proof. It becomes a proof again once the relay has run for 31 s.
- An unexpired witness of a relay that has waited in place of a merge. It never becomes a proof.

**Tests.** `RelayReplacementTest.resumesAtOnceFromExpiredWitnessesAndHomeAndRenewsThem`, `waitsOnlyOnceAfterARebootWhileAPeerIsDead` and
`neverDecreasesWhileARelayAlternatesBetweenTwoMachines`; `readpoint_expired_witness_stops_reads.py --connected`. The model holds with five
restarts or moves of one relay (20.7 million states) and three of any (28.3 million), with hash compaction.

**Cost.** The witness has one more component. A relay still needs home's position, so a region that is backfilling answers only when it has caught up.

**Tried in vain,** in the model. Both let one machine publish with one peer while the other machine keeps a proof for the other peer.
- Making the witness of a relay that has waited a proof (`UNMERGED_PROOF`). It would need the first kind to wait again.
- Renewing an expired proof as soon as the relay has its floor (`EARLY_RENEWAL`).

## Why the rest cannot be fixed

Take the relays R, P and Q, and two runs that both end with the region cut off, Q dead, and R and P starting on their first machines.

1. All three are killed at the point 6.
2. R and P are killed at the point 6. R starts on another machine, recovers from Q and home, and confirms the point 8 with Q. It then returns.

R and P have the same disks, witnesses and clocks in both runs, and reach only each other; the index nodes and gateways may be those same three
processes. They must therefore act alike. An answer at 6 is right in the first run, and lowers the watermark in the second, which has only one old disk.
The second run could be excluded only by never letting a relay without a witness vote while a peer is down. A relay cannot tell a move from a reboot, so
one dead relay and one reboot would then stop a *connected* region without any bound. Otherwise, whatever lifetime a witness has, such a relay
must wait as long: the 30 s only divide the cost between the two cases. The script without `--connected` shows this limit. `--force-recovery` ends it.

## Two proposals, refuted by reading

A reviewer disputed the argument with two fixes. Neither was built, and this refutation has had no second reader.

- **A durable witness in a second store.** In run 2, nothing on R's first machine changes while R runs elsewhere, so any store on that machine is equal in both runs. P is stopped meanwhile, so its stores are equal too. Q is dead and home is
  cut off. A store that could differ is thus a fourth voter of the region. The same goes for a running gateway or index node: it can show that 6 is too low, but never that it is high enough, because another gateway may have served 8.
- **A stored machine id.** It tells a reboot from a move, so a relay that has moved, or is empty, could be made to wait for *both* peers. That excludes run 2, and a marker would never need to expire. But it needs ids that no two machines share, which
  cloned images and containers break, and a shared id then lowers the watermark silently. It also stops a connected region without a bound after one dead relay and one replaced disk, which today costs 31 s. That is two faults, where this bug takes four.
  As a setting, it is the operator's assertion that `--force-recovery` already makes.

**Second reading,** by an independent model. The argument holds only while machines have no identity. A stored machine id would tell the two runs apart, at another cost, so this is a trade-off and no impossibility.
