# 124. After a pause, a rebuild with source `local` fetches the rest from home

**Found by** an independent model tester of the core.

**How it showed.** After 3 s of a nearly full disk, the remaining 29,000 of 30,000 documents came over the WAN.

**Cause.** A pause ended the subscription, and the backfill resumed at the head of the stream. It had thus missed deletes, whose tombstones only home has.

**Fix.** A paused backfill keeps its subscription, applies nothing, and replays afterwards. It does not make the relays keep their logs.

**Tests.** `RebuildRecoveryTest.localRebuildSendsNoRequestHomeAfterAPauseWithinRetention`, and `core_local_rebuild_uses_wan_after_pause.py`.

**Cost.** A paused shard keeps up to 16 MB of received batches.

**Tried in vain.** Pausing only the chunks and still applying the stream is simpler, but the disk then keeps filling, which an existing test forbids.

**Second fix.** After a real gap (the script's `--past-retention`), or when a replica took back a backfill that it had left to a peer, the rest still came from home. Such a replica now
discards its writer. It replays from its newest commit, or starts empty if that precedes a gap. Tests: `localRebuildSendsNoRequestHomeAfterAPausePastRetention` and
`localBackfillThatIsTakenBackFromAPeerSendsNoRequestHome`.

**Its cost.** A gap loses the shard's progress. After three, the backfill continues from home, so that it ends. A replica that was complete fetches only the changes of a gap from home,
as a serving one does, which is far cheaper than building it again.

**Rejected.** Fetching only the copied ranges from home needs a bound on the ranges that hold documents, which the stored progress lacks, and still uses the WAN.
