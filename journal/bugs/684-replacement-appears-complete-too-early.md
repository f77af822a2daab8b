# 684. A log node's replacement appeared complete while the lost node still voted

**Found by** `ZonesIT.replacesLostNodesAndUsesThemAgainWhenTheyReturn`, in one of two runs, and once in CI. No release had it.

**How it showed.** Health had no problem, and the successor was no longer a spare. The test then killed the successor, which was in the lost node's zone. Writes stopped for the remaining two minutes.

**Cause.** A replacement had three steps: admit the successor, make the lost node a spare in the catalog, and remove it from Raft. Health turned green at the second.
From the first to the third, one zone had two of four votes.

The removal was not slow: it followed the catalog by 0.6 and 1.3 s in one loaded run. The leader plans a change after a status round, which may wait 1 s for the dead node. But once the successor was dead too, no change could commit.

CI's failure looked like a second bug, a timeout of the shards' moves. Its message ended in `null`, where Awaitility prints the last failed assertion. So the first `GET /_cluster/nodes` after the kill had been retried for two minutes: there was no leader.
That is inferred; CI keeps no logs.

**Fix.** The catalog names the `replacedNode`. Raft exchanges it for the successor in one joint change, of which the two other members are a majority on both sides.
It stays a log node, and so a problem in health, until every member that answers has applied its removal. Only then does it become a spare.

A replaced node that returns meanwhile still becomes a spare; before, the group stayed at four members. A successor that is lost before its admission becomes a spare, and another is selected.

**Rejected.** Exchanging the two in the catalog at once: recovery, routing and the leader's polls rely on the log nodes including every member. Removing the lost node first: two members cannot use its return during a long copy.

**Wrong guess.** That the wait which [501](501-second-home-is-never-fenced.md) added had lengthened the step. It applies only to a move of home.

**Tests.** `node_replacement.pml` with `LOG`, whose flags `ADMIT_FIRST` and `EARLY_SPARE` are the old rules; `LogMembershipTest.survivesTheLossOfASuccessorAsSoonAsItIsAMember`; `ReplacementPolicyTest`.
The simulated group makes the same exchange. `ZonesIT` keeps its limits, and now prints health, the nodes and the shards on a timeout.
It then passed eight times in a row: three on two cores, and five on four cores with the default timers. It had also passed both runs there before the fix, so the model and the unit test are the stronger evidence.

**Not changed.** A drain of a running log node still admits its successor first. The node shows as `draining` until it has left.
