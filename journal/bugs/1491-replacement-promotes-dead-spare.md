# 1491. `cluster replace` promoted a dead spare instead of the new node

**Found by** reading the fix of [945](945-added-log-node-gives-home-half.md), which made it reachable. No release had it.

**How it showed.** In 2+2+1, a region has a spare that is down, but not yet lost. `cluster replace` adds its new node as a second spare. The drain promoted the first, and then waited for that node.

**Cause.** `MembershipEditor.drainNode` took the oldest spare that was not lost.

**Fix.** It takes the newest spare that the region's recent report does not show as down, or else the newest.

**Test.** `HomeMoveTest.promotesTheNewestSpareThatIsNotDown`.

**Cost.** None.
