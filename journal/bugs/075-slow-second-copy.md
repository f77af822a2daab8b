# 75. After the loss of the current copy, a slow one answers nothing

**Partly fixed.**

**Found by** reading the code, and shown on real processes by an independent model tester of histories.

**How it showed.** One copy received half of the write rate for 30 s, and the other was killed. Every read failed for the 40 s observed.

**Cause.** The point and flow control followed only the best copy of a shard. The point cannot move back, so the survivor answers only once it has replayed its whole backlog.

**Fix.** Flow control also measures the second copy, as long as that has reached the point once, has advanced within 1.5 s, and is at most 4 s behind it. Its backlog is thus held at 1.6 s, which a read outwaits.
A restarted, paused or far too slow copy still holds nobody back; that was the reason for deleting an earlier limit.

**Tests.** `CapacitySimulationTest.keepsASlowSecondCopyAbleToTakeOver` and `doesNotSlowWritesForAPausedSecondCopy`, and `history_known15_slow_second_copy.py --low-min-rate`.

**Cost.** Writes in every region slow to the rate of such a copy: in the simulation, from 700 to 420 writes/s for a copy that applies 400.

**A mistake of the first version.** It took holding the point for progress. Beside a point that stood still, a stalled second copy then held writers back for good; `FlowControlTest` caught that.

**What remains.** Flow control never goes below `write.min_rate`, or below half of the recent steady rate. A copy that is slower than that still falls behind without a bound, and health says so. The script without its option is such a case
(100 writes/s against a minimum of 2,000), and still fails.

**Why the read point cannot fix it.** With writers admitted faster than a copy applies, a write is either visible within 3 s, and then only on the first copy, or it is not visible. In the first case no right answer exists after that copy's
loss. Making the point wait would trade an outage after two faults for a broken 3 s after one, so it was not built.
