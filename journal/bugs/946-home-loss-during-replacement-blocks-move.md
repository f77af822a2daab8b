# 946. After the loss of home during a replacement, `move-home` did not end

**Found by** an independent model tester of the log and its membership, on real processes.

**How it showed.** In 2+2+1, home was destroyed after a spare there had become a successor, and before its admission. The move to a surviving region waited with "is still the leader".

**Cause.** The topology then lists six log nodes, of which five are members. `Outages.permitsSuccession` compared the three unreachable listed nodes with the five members, so no follower could succeed the leader.
`RoutingHomeClient.isIsolatedWithMinority` took three of the six for a minority, and refused writes during an election of over 3 s.

**Fix.** The first counts only members. The second counts one node less during a replacement.

**Tests.** `LeaderConnectivityTest.ignoresAnUnreachableLogNodeThatIsNoMember`, `RoutingHomeClientTest`; `homelog_home_loss_during_replacement_blocks_move`, whose option `--slow-election` shows the client's part.

**Cost.** During a replacement, a region that reaches both the replaced node and its successor, and only one other log node, lets writes time out instead of refusing them after 3 s.
