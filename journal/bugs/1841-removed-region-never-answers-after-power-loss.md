# 1841. A removed region never answered again after a power loss

**Found by** an independent model tester of the fix of [860](860-old-and-empty-relay-disks.md), on real processes without TLS.

**How it showed.** 45 s after its start on intact disks, a removed region still answered 503. The manual says that it keeps giving stale answers.

**Cause.** Home still answers its probes, and each reply restarted the timeout of `UnprovenMerge`. Its relays take no record from the removal on, so they never reach home's position.

**Fix.** The reply to a probe lists the regions of the leader's topology. A reply without the relay's region does not restart the timeout. A reply of release 0.4.0 has no list, and restarts it as before.
The tester proposed to ask the relay's feed whether it has stopped at the removal. But only the relay with the WAN subscription sees that record.

**Cost.** Each reply to a probe has one name per region. With two old disks, a removed region has the remainder of 860, as one under a write hold does.

**Tests.** `RelayReplacementTest.resumesAfterAPowerLossInARemovedRegionWhoseProbesHomeAnswers` fails without the fix. `HomeRoleTest.listsItsRegionsInTheReplyToAProbe` covers the leader. The tester's script passed on real processes, in one run.
