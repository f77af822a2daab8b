# Restorable deletion of an index

**Problem.** One request dropped the only durable copy of an index. [Bug 282](bugs/282-late-delete-destroys-recreated-index.md) was the fourth in which a late delete did so, after 2, 156 and 265.
Each had added a timing rule, and none can see a delay in a proxy.

**Decision.** The catalog moves the index to `deletedIndexes`, and the store drops rows only when an id is in neither list. Regions see an ordinary deletion.

| question | chosen | rejected |
| --- | --- | --- |
| Id of the restored index | The same, so that a restore is one catalog record | A new id, which is the prefix of every row's key |
| Its `uuid` | The position of the restore | The id: a purge that a proxy delays would apply to a later deletion |
| A rebuild in progress | The rules of a re-seed, which also cover added and removed regions | One layout: the target's releases regions that an operator holds back, and the old one may expose a hidden field |
| The read point | Passes the restore at once; the shards count as lost (`placement.pml`, `RESTORE`) | The existing rule, which takes any new generation above 1 for a cutover, and would stop every other index for the whole backfill |
| Expiry | The leaders' monotonic time, recorded in the catalog every 10 minutes | The wall clock, which can jump. A timer for each term, which may never end. |
| Catalog size | 4 MiB of their own, beyond which only creations fail | The live indexes' limit: a large definition could not be deleted and created again. Purging the oldest: that is early. |
| Cluster version 0.3 | The deletion is final | Refusing it, which breaks clients during an upgrade. A log node of 0.3.0 drops the rows in any case. |

**Wrong guesses.** A range deletion does not free RocksDB's files on an idle home, so a purge now starts a compaction. A restart cancels that, and leaves the space to later compactions.
Home had no warning of a full disk to extend. `if_max_seq_no` would have overlooked the writes before a deletion, because the leader forgets them; a restore now counts as a write.

**Not measured.** The effect of a large purge's compaction on write latency, and the duration of a large restore.
