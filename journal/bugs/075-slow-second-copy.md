# 75. After the loss of the current copy, a slow one answers nothing

**Partly fixed.**

**Found by** reading the code, and shown on real processes by an independent model tester of histories.

**How it showed.** One copy received half of the write rate for 30 s, and the other was killed. Every read failed for the 40 s observed.

**Cause.** The point and flow control followed only the best copy of a shard. The point cannot move back, so the survivor answers only once it has replayed its whole backlog.

**Fix.** The second copies on each node have the same states in flow control as a region, and limit writes while current or saturated. A slow copy's backlog is thus held at 1.3 s, which a read outwaits.
A paused or restarted copy holds nobody back while it catches up or gets faster; if it does neither for 12 s, writers wait for it too.

**Tests.** `CatchUpLimitTest`, restored on the real `FlowControl`: under 3 s for a copy at 45 to 95% of the write rate, where the original allowed 25 s, and under 15 s at 12 to 30%.
`CapacitySimulationTest.keepsASlowSecondCopyAbleToTakeOver` and `doesNotSlowWritesForAPausedSecondCopy`, and `flow_slow_second_copy.py --low-min-rate`.

**Cost.** Writes in every region slow to the rate of such a copy: in the simulation, from 700 to 420 writes/s for a copy that applies 400.

**A mistake of the first version.** It took holding the point for progress. Beside a point that stood still, a stalled second copy then held writers back for good; `FlowControlTest` caught that.

**The second version** had rules of its own. A copy that was once 4 s behind, had restarted, or ran under half of the write rate never counted again.

**What remains.** Flow control never goes below `write.min_rate`. A copy that is slower than that still falls behind without a bound, and health says so. The script without its option is such a case
(100 writes/s against a minimum of 2,000), and still fails. Nor do writers wait for a copy under half of their rate that would need over a minute for its backlog, because they would be held back for many minutes.

**Why the read point cannot fix it.** With writers admitted faster than a copy applies, a write is either visible within 3 s, and then only on the first copy, or it is not visible. In the first case no right answer exists after that copy's
loss. Making the point wait would trade an outage after two faults for a broken 3 s after one, so it was not built.

**The floor, in numbers.** A copy that applies C writes/s under an admitted rate R is t × (1 − C/R) behind after t seconds. The script has C = 100 and R = 200, which is below the floor, so the copy is 15 s and
3,000 writes behind at the kill. It needs 30 s to reach the published point, and any earlier answer would lower the watermark. Only a lower `write.min_rate` prevents that.

The other case is a choice, not a limit. A copy at 450 of 1,000 writes/s that has paused for 120 s would catch up in 13 minutes if all writers were held to 29% of their rate. `CatchUpLimitTest` demands that they are not.

## Two proposals, refuted by reading

A reviewer disputed the argument, because `write.min_rate` is a setting. Neither of the two fixes was built, and this refutation has had no second reader.

- **A lower floor for a shard's second copy.** It works above that floor: it is the script's `--low-min-rate`. For any floor F above 0, a copy slower than F still falls behind. With F = 0, one copy that barely advances stops the writes of all five
  regions, although every read is still served. In the script, it would limit a cluster that is sized for 30,000 writes/s to 100. Both break the documented rate that home always admits, after one fault, to shorten an outage that takes two.
- **Replacing the slow copy from its peer's files.** The script has two index nodes, and the files would cross the link that is too slow for the stream. With a third node, a replacement would bound the time of exposure to its delay plus the copy, and
  would be worth building. A loss of the current copy within that time still stops the reads, so the bug would remain.

**Second reading,** by an independent model. Both refutations hold, and the reader found no fix for searches on two index nodes. A read by id could still be exact, from the slow copy and that id's later records on the relays. That is unbuilt.
