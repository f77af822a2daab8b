# 406. `refresh` succeeded for a write that a restore had lost

**Found by** a model tester, by reading, as a lead of [370](370-epoch-met-without-write.md); reproduced by a model fixer.

**How it showed.** On real processes, one leader served a backup, and then saved a write with `refresh=wait_for`. Its gateway was paused during the wait, for a restore and a re-seed, which took about 15 s.
It then answered 201, and a get returned 404.

**Causes.**

- `RegionWaiter` checked that the watermark had passed the write, and that the history had its epoch. A restore keeps the backup's epoch without its last records.
- The wait for the shards, which follows, checked no history. A re-seed that restored a lost shard ended it with success, also without a paused gateway. Only the unit test shows this.

**Fix.** Both waits use `History.containsPosition`, as `min_watermark` does. The answer is 504. This also covers `_refresh`, and the acknowledgement of an index's creation or deletion and of an alias change.

**Tests.** `RefreshWaitTest.reachesAPositionAfterAReseedOnlyIfTheBackupHasIt`, `succeedsWithAReseededShardOnlyIfTheBackupHasThePosition`.

**Cost.** One more read of the point for each index of a request with `refresh`; not measured.

**Requests in several parts.** A large bulk and a `_delete_by_query` wait only for their highest position, which is also the bulk's header. By reading, a restore between two parts let the later one hide the loss of the earlier.
A wait for each part would not have corrected the header. Each part now names the last position before it, and a leader whose history lacks that answers 412 `lost_write_exception`.
`PrecedingPositionTest` checks the leader; the whole sequence was not run on real processes.
