# 296. A cut-off region met `min_watermark` with a lost history

**Found by** model fixers, as the limits of [26](026-export-tombstones-and-late-load.md) and [250](250-rollback-loses-added-region.md).

**How it showed.** Home had lost its history. A get in a cut-off region, with the `_seq_no` of a new write, returned 404 instead of 412. That needed an emptied home whose `cluster.yaml` lacked the region, or a clock behind the lost positions.

**Cause.** A number does not name its history, so home must keep new positions above lost ones. An emptied home skipped none if all regions that it knew followed it. A home with a late clock skipped none even if it knew a later position.

**Fix.**

- A [bootstrap](298-emptied-nodes-start-new-history.md) counts as a possible rollback, so the first write continues at the clock whichever regions are listed. Only `local up` omits that, for the cluster id that it has just generated.
- If the position of the rollback, or that of a region with another history, is above the clock, the first write skips 10^12 positions from there, as a restore does.
- The response to a write has the header `X-Tidemark-Min-Watermark: SEQ_NO:EPOCH`. A region meets that value only in a history with that write ([370](370-epoch-met-without-write.md)), whatever the clocks show.

**Tests.** `GroupBootstrapTest`, `LostHistoryGuardTest.skipsPastAReportedLostHistoryThatIsAheadOfTheClock`, `ApiContractIT.labelsEveryReadAndRefusesUnmetDemandsWhileCutOff`; the script `operator_min_watermark_met_by_lost_history --clock-set-back --epoch`.

**Cost.** The first write of a deployed cluster has a `_seq_no` of about 1.8e15. A write's response has about 60 more bytes. After a skip of 10^12, positions are ahead of the clock for up to 12 days.

## Bare numbers that the history has skipped

An independent model reader of the records noted that every restore met the bare `_seq_no` of a lost write, with correct clocks too: the new watermark is simply higher.

**Fix.** The history records each range of positions that home skips (`History.skippedRanges`, from cluster version 0.5), and a region answers 412 to a bare number in one.

- A restore skips every position after the backup. The first leader after a possible rollback now skips at once too. Before, its catalog and tick took the positions of the first two lost writes.
- The record that ends a write hold removes the loaded positions from those ranges (`LoadedPositions`), so a recovered write is met again. After `--allow-missing-writes` it removes none.
- A cut-off region refuses a number of the new history that its own has skipped. That closes the script's case, in which the clock was behind.

**A side effect that the jump needed a guard for.** Home took a relay's position at or below its own as a sign that the relay follows it. After the jump every lost position is such a one, so `LostHistoryGuard.followsThisHistory` excludes skipped ones.

**Cost.** Up to two ranges in the catalog for each reboot. A number that no response has returned, such as the watermark plus one, gets 412 if home skips it. A client that keeps the watermark of a lost state gets 412 until it takes the one in that refusal.
Positions that were skipped before cluster version 0.5 are not recorded.

**Tests.** `SkippedPositionsTest`, `FreshnessDemandTest`; `core_restore_lowers_seq_no`, `operator_move_home_lowers_watermark` and `operator_min_watermark_met_by_lost_history --clock-set-back` on real processes.

## What remains: a bare number that both histories have used

That needs a clock which returns into the positions of the lost history. `FreshnessDemandTest.acceptsABarePositionThatALostHistoryHasUsedToo` is the expected failure. Region R has watermark W in history H, and is then cut off.

| | execution 1 | execution 2 | execution 3 |
| --- | --- | --- | --- |
| Home | Keeps H | Reboots on disks from position S < W, with its clock at the time of S | Loses power at S, and reboots at once |
| R | Cut off at W | Cut off at W | Cut off at S |
| Other nodes that knew more than S | | Cut off, down or rolled back | None |
| The client | Sends `min_watermark=N` to R | Writes, gets N, and sends `min_watermark=N` to R | Writes, and gets N |

Home has the same disks, clock and messages in 2 and 3. In 3 it must accept the write, because a power loss and a cut-off region are both survived without an operator. So it returns the same N in both, and since none of its inputs
depends on W, execution 2 can have W >= N. R has the same disks, messages and request in 1 and 2. In 1 it must answer, because by P4 a cut-off region refuses only demands for fresher data than it has. So it answers in 2, without the write.

Each way out breaks one of those two premises, or changes the request, which the header does.

| option | why not |
| --- | --- |
| Home waits for every region after a reboot | A six-hour cut then stops all writes. It also misses a region that was added after S. |
| A lease: R refuses bare numbers some time after its last contact, and home waits that long after a reboot | Exact, but every client that sends its last `_seq_no` gets 412 throughout every ordinary cut, against P4. |
| Refuse bare numbers always | Breaks every such client, and those that cannot read response headers. |
| Random positions, with R refusing those that its history has skipped | The refusal is built. Random positions would only lower the probability, since they must rise and stay below 2^53. |

**Second reading,** by an independent model. The argument holds. It assumes that home's next position is deterministic: a random jump would make the case unlikely, which is a mitigation and no fix.
