# 210. The second restore of a backup took the lost topology, and elected no leader

**Found by** a model fixer, from a lead.

**How it showed.** A backup was restored, a log node was replaced after the re-seed, and the backup was restored again. Home accepted no write, as in [97](097-restore-after-node-replacement.md).

**Cause.** A restore is deterministic, so the lost history continues the restored one, and does not conflict with it until a leader opens an epoch. The node's other roles and the gossip
therefore replaced the restored topology, and the log role could not dial the third node.

**Fix.** Until its first leader, a restored log node takes no topology but that of its log role. That leader continues at the clock, above the lost history ([203](203-restore-and-reseed-below-clock-jump.md)).

**Tests.** `TopologyGossipTest.keepsTheRestoredTopologyAgainstALostReseed`; the script `operator_second_restore_takes_lost_topology`.

**Cost.** A restored node that has never seen a leader, and returns after the other log nodes were replaced, must be emptied.

**Wrong guess.** The lead blamed the rule that a re-seed supersedes every earlier position. Ignoring that rule is not enough, because the epochs are equal too.

**The other half of the lead.** A gateway that was added after the backup is no member after the re-seed. With two replaced relays it answered 503, not from the lost history, and
`cluster add` brought it back (`operator_gateway_added_after_backup`). The manual lacked that step.
