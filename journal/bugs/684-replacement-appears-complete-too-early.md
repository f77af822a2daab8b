# 684. A log node's replacement appeared complete while the lost node still voted

**Found by** `ZonesIT.replacesLostNodesAndUsesThemAgainWhenTheyReturn`, in one of two runs. It is open, and the test is unchanged.

**How it showed.** Health had no problem, and the successor was no longer a spare. The test then killed the successor, which was in the lost node's zone. Writes stopped for the remaining two minutes.

**Cause,** from the leader's log. It still had three followers, the lost node among them, so two live members were no majority. Neither health nor `/_cluster/nodes` shows that step.
Whether the wait between membership steps that [501](501-second-home-is-never-fenced.md) added has lengthened it is not known.

**To do.** Report a problem until the lost member's removal is committed. Replacing both members in one joint change would also keep a zone from holding half of the votes.
