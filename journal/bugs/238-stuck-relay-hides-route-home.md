# 238. One stuck relay made a gateway refuse all writes

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** A region was fed through another one. A firewall dropped the connections that one of its relays opened, and writes got "home is unreachable".

**Cause.** A gateway takes its route home from the status of one relay, and stayed with a relay that answered but had no parent. It even preferred that one, which alone
got the reports of the index role in its process.

**Fix.** While its relay is not fed, the gateway also asks the others in turn, and moves to one that is.

**Tests.** `RegionStatusPollerTest.leavesARelayThatReceivesNothingWhileAnotherIsFed`; the script `partition_stuck_relay_hides_route_home`.

**Cost.** In a region that is cut off, a gateway polls twice as often.

**The first attempt failed.** It left a relay whose log was behind its own read point. Its unit test passed, and the script did not, presumably because nothing tells an
isolated relay of the point while there are no searches.
