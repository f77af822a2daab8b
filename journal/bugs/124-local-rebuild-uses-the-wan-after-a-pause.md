# 124. After a pause, a rebuild with source `local` fetches the rest from home

**Partly fixed.**

**Found by** an independent model tester of the core.

**How it showed.** After 3 s of a nearly full disk, the remaining 29,000 of 30,000 documents came over the WAN.

**Cause.** A pause ended the subscription, and the backfill resumed at the head of the stream. It had thus missed deletes, whose tombstones only home has.

**Fix.** A paused backfill keeps its subscription, applies nothing, and replays afterwards. It does not make the relays keep their logs.

**Tests.** `RebuildRecoveryTest.localRebuildSendsNoRequestHomeAfterAPauseWithinRetention`, and `core_local_rebuild_uses_wan_after_pause.py`.

**Cost.** A paused shard keeps up to 16 MB of received batches.

**Tried in vain.** Pausing only the chunks and still applying the stream is simpler, but the disk then keeps filling, which an existing test forbids.

**What remains.** After a real gap (the script's `--past-retention`), or when a replica takes a backfill over again that it had left to a peer, the rest still comes from home. Fetching only the copied ranges from there needs a bound on the
ranges that hold documents, which the stored progress lacks.
