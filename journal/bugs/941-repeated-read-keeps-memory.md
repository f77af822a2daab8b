# 941. A repeated read kept the memory of every attempt

**Found by** an independent model tester of the design, on real processes.

**How it showed.** An `_msearch` beside an unavailable index got 413 for its healthy item, and other clients got 429 for 3 s.

**Cause.** A new attempt released the nodes' responses, but not what sub-searches, aggregations and liked documents had reserved.

**Fix.** `ReadTask` counts every reservation, and each attempt begins by releasing them.

**Test.** `RepeatedReadTest.repeatedSearchReservesTheMemoryOfOneAttempt`.
