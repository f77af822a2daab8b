# Merging the writes of two homes

**Problem.** A home that is only cut off keeps confirming writes, and so does its replacement ([905](bugs/905-two-homes-lose-saved-update.md)). A home whose disks were rolled back takes writes until a region reports the lost ones ([299](bugs/299-write-after-lost-disks-revives-document.md)). An export has each document's last state, and `load` must tell its changes from home's.

**Design.** `load` first sends each row on condition that home has not written its document. For the others (`ConflictMerger`), it replays the document's records from the leader's log (`DocumentHistory`), and writes the merge on condition that the document has not changed. The replay answers three questions.

| question | answer |
| --- | --- |
| What did both homes last have? | The backup's document, or its row in the export that `recover` has loaded (`MergeBase`), with the log's records up to the fork. Without a backup, the log alone, if it has the document's last put. |
| Which fields has home changed? | Those that differ between any two consecutive states after the fork. |
| Has a load already written this row? | It has if a put with the mark `fromLoad` is the row, or the merge that the row gave at that point. Nothing is written then, and the conflicts of that merge are named again. If the replay cannot reproduce that merge, its put counts as a client's. |

| the row and home's document | result (`RowMerge`) |
| --- | --- |
| The row is the base, or older. | Nothing; it is no error. A versioned row at a later position is not the base, even with its version and source. |
| They changed different fields. | Merged. Objects merge by member, and an array is one value. |
| Both changed a field, and the values differ. | The other fields are merged, and this one is named. |
| They changed one field to the same number. | Named, because two increments look like this. Home answers such a row as a no-op, so the no-op's position counts too. It is no conflict if home has the row's external version or a later one, and only versioned writes changed it at home. |
| Only home's value of a field differs from the base, and the row's version is two or more above the base's, or the last write of either had an external version. | The other fields are merged, and this one is named: the row has no history, so the old home may have changed it and changed it back ([1600](bugs/1600-load-drops-reverting-write.md), [1760](bugs/1760-repeated-version-hides-reverting-write.md)). |
| They have different new external versions. A changed row may have repeated that of a versioned base ([1830](bugs/1830-unversioned-write-hides-repeated-version.md)). | Named, and nothing is merged: a versioned put supersedes the other's fields, and a versioned update does not. If the sources are equal and home's version is higher, only the equal numbers are named. |
| Home has deleted it and created it again, or with `allow_recreate` the row's versions leave room for that. | Named ([1342](bugs/1342-load-merges-into-relisted-id.md)). |
| Both created the id. | Named. Of equal sources, only the numbers are. |
| One is a delete. | The delete wins without `allow_recreate`. Otherwise it is named. |
| The log has a gap after the fork, and the versions show that it hides a write. | Named, and nothing is merged. |
| The base is unknown. | Named, and nothing is merged. |

**Cost.** Each 64 MB of such rows reads home's log from the fork, or from the backup, or without one from its start. After the log's retention, a document that home has written twice is named. A row is always a put, never an attribute update. Before cluster version 0.5 no put has the mark, so a repeated load takes its own writes for a client's, and names what it would otherwise skip.

## What failed

**Three states.** The first design compared only the base, the row and home's document. Each case that those cannot tell apart became a bug and then a special case: a repeated load ([1261](bugs/1261-second-load-reverts-later-write.md), [1401](bugs/1401-repeated-load-omits-increment.md)), a relisting (1342), and a value that was changed back ([1400](bugs/1400-merge-overwrites-restored-value.md)). The replay has replaced the catalog's `lateLoadSeqNo` with its request, and the guesses from home's version and `contentSeqNo`.

**Wrong guess.** That home's log is of no use, because no log serves a record before a re-seed. That rule protects subscribers. A log node still stores those records, and they are of its own history.

| other way to recognise a load's write | why not |
| --- | --- |
| Raise its `_version` by two, which no client can | It needs no new format, but `load` would no longer restore versions exactly. |
| A file of the rows that were saved | It misses the bulk that was in flight, and a load on another machine. |
| Name every row that equals its document | Each repeated load would report every changed number ([1340](bugs/1340-second-load-reverts-later-write.md)). |

| other source of the base | why not |
| --- | --- |
| The old node's log | It has no put of a listing that is older than the retention, which most are. |
| A checkpoint on the new log nodes, at the fork | It can double their disk use, and nothing tells when to delete it. |
| The patches of attribute updates | They have no old values, and a changed title has none. |
| A lease that stops the old home | The brief has a cut-off home take writes. |
