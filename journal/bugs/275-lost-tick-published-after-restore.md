# 275. Relays that followed a restored home published a tick of the lost history

**Found by** a model reader of the fix of 196, and reproduced by a model fixer.

**How it showed.** Two relays were partitioned, so only the third and the index node received the last writes before a restore. The two then followed the restored home, and moved the
read point to one of those writes. The replica discarded its state, and the region answered 503 and reported a mismatch, which only a re-seed ends.

**Causes.**

- Relays compared only positions. After a restore, their logs have passed every lost position, so they proposed a replica's lost tick, or accepted the third relay's.
- A replica that reopened its commit subscribed to the third relay again, the only one without a gap there. It received the same records, and failed again.
- A backfill kept asking the first responsive relay, although that had no route to home and its peers had one. This needs no restore.

**Fix, not merged.** It changes the read point, and has not been verified in full, so it is only a [patch](275-lost-tick-published-after-restore.patch), with the tests and the model below. The script is expected to fail.
A proposal names the epoch of its tick, and both relays compare it with their logs. A shard ignores a relay that conflicts with two voters whose history the shard could follow. After a 503, a backfill asks the next relay.

**Tests.** `ServedHistoryTest.publishesNoLostTickAfterPassingARestore`, `RelayTreeTest.shardIgnoresAVoterThatHasAnotherHistoryThanBothPeers`, `RelayTreeTest.backfillLeavesARelayThatHasNoRouteToHome`, `models/lost_tick.pml`, and
`readpoint_lost_tick_published_after_restore.py`, also with `--proposal`.

**Cost.** One component of a message that 0.2.0 does not have. The region follows home without the writes that it never served, which remain only in the third relay's log. That relay keeps its
history until a re-seed, or until its `relay` directory is deleted.

**Tried in vain.** A check only in the accepting relay: the third relay then accepted the lost tick from the others, as the model and the test showed. The epoch alone left the 503, by the second cause.

**Not covered.** If both histories have a catalog at the same position, a proposing relay takes a replica's lost tick after it for its own.
