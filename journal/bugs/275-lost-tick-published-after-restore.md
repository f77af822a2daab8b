# 275. Relays that followed a restored home published a tick of the lost history

**Found by** a model reader of the fix of 196, and reproduced by a model fixer.

**How it showed.** Two relays were partitioned, so only the third and the index node received the last writes before a restore. The two then followed the restored home, and moved the
read point to one of those writes. The replica discarded its state, and the region answered 503 and reported a mismatch, which only a re-seed ends.

**Causes.**

- Relays compared only positions. After a restore, their logs have passed every lost position, so they proposed a replica's lost tick, or accepted the third relay's.
- A replica that reopened its commit subscribed to the third relay again, the only one without a gap there. It received the same records, and failed again.
- A backfill kept asking the first responsive relay, although that had no route to home and its peers had one. This needs no restore.

**Fix.** A proposal names the epoch of its tick, and both relays compare it with their logs. A shard ignores a relay that conflicts with the index node's view of the region, by which the replica would fail. After a 503, a
backfill asks the next relay.

**Tests.** `LostTickTest` restores home in the cluster simulation; `-Dlost.tick.seeds` sets its count of seeds. `ServedHistoryTest.publishesNoLostTickAfterPassingARestore`,
`RelayTreeTest.backfillLeavesARelayThatHasNoRouteToHome`, `models/lost_tick.pml`, and `readpoint_lost_tick_published_after_restore.py`, also with `--proposal`.

**Cost.** One component of a message. A proposal of release 0.3.0 lacks it, and is compared by position as before. The region follows home without the writes that it never served, which remain only in the third relay's
log. That relay keeps its history until a re-seed, or until its `relay` directory is deleted.

**Tried in vain.**

- A check only in the accepting relay: the third relay then accepted the lost tick from the others, as the model and the test showed. The epoch alone left the 503, by the second cause.
- Ignoring a relay that both other voters contradict. The two pass the restore at different times, and the first already makes the replica fail. In all 20 simulated runs, the replica then received the lost records again.
- The first scenario restored home as soon as the relays returned. In 2 of 100 seeds a replica was still reopening the point, and that subscription received lost records after it, which the checker no longer knew. The
  scenario now waits for that.

**Two catalogs at one position.** After a rollback of home's disks, the new epoch and a lost one can begin at the same position. The proposing relay then read the epoch of a replica's lost tick from its own catalog, and published it.
Three runs on real processes did not show this; `NO_REPLICA_EPOCH` in the model and `ServedHistoryTest.publishesOnlyTicksOfReplicasInTheEpochOfTheLog` did.
A replica now reports the epoch of its newest tick, and a relay proposes no tick of a replica whose epoch its history lacks. That costs about 19 bytes per replica and report.
An epoch in every `Tick` would have been the one rule for this and for 331, but would change the formats of all logs and commits.
