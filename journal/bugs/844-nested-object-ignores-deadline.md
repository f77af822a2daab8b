# 844. A `nested` query did not check its deadline within an object

**Found by** [an independent model tester](../last-features-test.md), on real processes. No release had it.

**How it showed.** A phrase of 1,000 terms took 20 s on one object of 500,000 tokens. With a short `timeout` the gateway answered 504 in time, but the index node had no check until the end of the object.

**Cause.** The scorer counted an object's work and checked the deadline once, before testing it.

**Fix.** Each read of a field counts. After a timeout of 300 ms, the three nodes together now use 0.5 cores from the first second on.

**Test.** `NestedStatisticsTest.checksTheDeadlineWithinALargeObject`.
