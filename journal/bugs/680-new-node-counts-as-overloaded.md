# 680. A gateway took an index node that it had just met for overloaded

**Found by** `NodeFailureIT` on a busy machine. After every node had restarted, a lone reader got 429. No release had it.

**Cause,** by reading. Grouped routing reads the clock before it routes, and routing creates the `NodeLoad` of a node that no status has listed yet. That object's overload ended at its creation,
which was after the read's time, and its call limit was 0. Each refusal extended the overload by a second. The simulation's clock does not advance within a task, so no seed could show it.

**Fix.** A new `NodeLoad`'s overload ended a day ago.

**Test.** `NodeLoadTest.admitsAReadThatBeganBeforeTheNodeWasKnown`.
