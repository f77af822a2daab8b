# 371. The drain of a live relay ended the wait for a dead one

**Found by** an independent model tester, by reading the fix of [331](331-lost-point-published-after-entry.md). It is reproduced in a simulated region, and was not run on real processes.

**How it showed.** Home was possibly rolled back, one relay was empty, and one was dead. If the empty or the third relay was draining, the region answered without the dead one, which could hold a later point.

**Cause.** A drain abandons the points that only the drained relay holds. The rule accepted the drain of any voter.

**Fix.** Every peer must have answered a merge, or be drained (`MaxRegister.excludesLostPoints`). `models/lost_history.pml` has no drains.

**Test.** `HomeFloorTest.takesAFloorBeforeAPointHasPassedARollbackOnlyIfTheDeadRelayIsDrained`.

**Cost.** None beyond the documented wait.
