# Merging the writes of two homes

**Problem.** A home that is only cut off keeps confirming writes, and so does its replacement ([905](bugs/905-two-homes-lose-saved-update.md)). The export of a fenced log node has each document's last state. To tell its changes from home's, `load` needs the last state that both had.

**Design.** That state is the backup's document, or its row in the export that `recover` has loaded (`MergeBase`). The record that ends the hold stores both directories and the export's end (`CompletedRecovery`). `load` first sends each row as before. It passes on those that meet a later write (`ConflictMerger`), reads home's document, and writes the merge on condition that the document has not changed.

| the row and home's document | result (`RowMerge`) |
| --- | --- |
| The row is the base, or older. | Nothing; it is no error. |
| They changed different fields. | Merged. Objects merge by member, and an array is one value. |
| They changed one field to different values. | The other fields are merged, and this one is named. |
| They changed one field to the same number. | Named, because two increments look like this. Home answers such a row as a no-op, so the no-op's position counts too. |
| They have different new external versions. | Named, and nothing is merged: a versioned put supersedes the other's fields, and a versioned update does not. |
| With `allow_recreate`, a side is more than one version past the base. | Named, because it may be a new document ([1342](bugs/1342-load-merges-into-relisted-id.md)). Home's document is merged if it still has the backup's `contentSeqNo`. |
| Home has the base's source, two or more versions later. | Named, because home has changed something back ([1400](bugs/1400-merge-overwrites-restored-value.md)). |
| Both created the id. | Named, unless the sources are equal. |
| One is a delete. | The delete wins without `allow_recreate`. Otherwise it is named. |

**A repeated load.** After the merge, a client may set `sold` back to `open`. That equals the base, so a second load would merge `sold` again. Home therefore records where the first load began (`lateLoadSeqNo`). A later one merges into no document that was written after it, and names what differs, and equal numbers unless the document is exactly the row ([1401](bugs/1401-repeated-load-omits-increment.md)). A file beside the exports held that position at first. An independent model tester showed that a first load without those directories left no trace, and that the load which it advised then undid a client's write.

| other source of the base | why not |
| --- | --- |
| The old node's log | It has no put of a listing that is older than the retention, which most are. |
| The new home's log | No log serves a record before a re-seed. |
| A checkpoint on the new log nodes, at the end of the hold | It can double their disk use, and nothing tells when to delete it. |
| The patches of attribute updates | They have no old values, and a changed title has none. |
| A lease that stops the old home | The brief has a cut-off home take writes. |
