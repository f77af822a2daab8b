# Reading attribute updates: one state per segment and tick

2027-01-09. **Decision:** a search sees a segment only through its `SegmentState`, whose `TickReader` overlays the updates on doc values and sources.
This records where the read side differs from section 4 of [shard-storage.md](shard-storage.md).

| built | instead of | why |
| --- | --- | --- |
| An updated field's points are `StalePoints`: their counts hold, and their tree throws. `ColumnQuery` gathers its own candidates. | No points, and a changed `FieldInfo` | Lucene takes missing points for no match, which would hide a mistake. |
| | A correct tree, with a leaf of updated values | Lucene's set query needs ascending values, and its range query counts by the sizes of nodes. |
| A `ChangeLog` per field, and one for deletions. A `StateKey` holds their end positions. | One log | A counter would evict all other changes within seconds. An unchanged field needs no read of a log. |
| `_doc`, `_shard_doc` and `random_score` use the content position. | The last write's | `_doc` stays the index order, so a page of a scroll ends early. A view does not move a listing between pages. |
| A sort by `_seq_no` counts as the index order in segments without updates. | Never | Such segments are as fast as before. |

## The aggregation cache

`MatchFields` collects the numeric fields of a search's query, filters, keys and metrics; an unknown query reads all. A later tick subtracts the deleted and updated
documents with their earlier values, and adds the updated ones. Review found four faults in the first version:

- **Compaction drops the entries of deleted documents,** so they were subtracted with the values of their content. `createNext` logs a document's updated values when it is deleted.
- **Equal results at two ticks do not hold between them,** since a document can match temporarily. Only deletions extend an entry's range of ticks.
- **Lucene's weights found their leaf by segment index,** and thus read the later values. An earlier state has its own leaf and plans.
- **Emptied buckets accumulated** as values moved, and counted against the bucket limit. Adding a result skips them.

## Costs

One run on a loaded machine, with 6,400 small documents and the entries on the heap, in ns. The first two rows run the same iterators, so their difference shows the noise.

| reader | a doc value, in sequence | a source |
| --- | --- | --- |
| Lucene's segment | 8 | 51 |
| No updates | 18 | 73 |
| 1% updated | 29 | 130 |
| All updated | 45 | 610 |

Patching the last value of a source of 900 bytes adds 0.5 to 0.9 µs.

## Limits

- The candidates of an updated field include the documents with an update of any field. Beside a hot counter, a selective range on a rarely updated field
  therefore scans the rows until it has an ordered copy, or the doc values if the field has arrays.
- A sort by `_seq_no` reads every match of a segment with updates, for each page. `export` does that.
