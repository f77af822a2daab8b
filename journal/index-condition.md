# Writes that follow from a search

## Problem
A region finds the matches of a `_delete_by_query` under its own catalog, and home deletes them under a newer one. Bugs [230](bugs/230-delete-by-query-ignores-new-field.md),
[256](bugs/256-delete-by-query-ignores-widened-field.md), [259](bugs/259-delete-by-query-precedes-cutover-record.md) and [260](bugs/260-delete-by-query-ignores-widened-type.md) each added
a case to a check in the gateway, which asked whether the query's fields could gain values. The wrong guess was that this list could be completed:
[283](bugs/283-delete-by-query-follows-moved-alias.md) and [284](bugs/284-delete-by-query-ignores-changed-analysis.md) followed. The check also ran only before the first page.

## Decision
A write request may carry an `IndexCondition`: the name that the client sent, the id of the index that the region searched, and a digest of that generation's mappings, analysis and
indexing version. Home checks it when it prepares each operation. The sequencer already prepares an operation again if the catalog has changed, so the condition holds at the
operation's position in the log. It does not depend on the type of the operation.

`MatchWriter` also checks the first page against home's catalog, because an outdated search may match nothing, and then sends no write. Until the cluster version is 0.4, it checks
every page. A leader of 0.3.0 may then still execute one page after a cutover. It executes none after a move of the alias: the deletes name the alias, and their `if_seq_no` fits no
document of another index.

## Options
| option | why not |
| --- | --- |
| Add analyzers and formats to the list | It would be the fifth case, and a change between pages would remain. |
| Name the generation's number | A change of only the shard count would stop deletes in four regions. |
| A digest of only the query's fields | It keeps more requests working, but patterns, `copy_to`, templates and `dynamic` bring the list back. |
| Compare with the target of a rebuild | Deletes would stop everywhere for the whole build, which may yet be aborted. |

## Cost
Between the first cutover and its own, a region refuses every delete by query of the index, for as long as a manual cutover lasts. A region that has switched accepts it.
Home computes one digest for each condition and catalog. Nothing was measured.

## Later writes to a match
With a strict `if_seq_no`, a view counter made a popular listing survive every `_delete_by_query`. A write by query now adds a `QueryMatch` to that condition: the query's fields, and the
epoch of the match. Home passes the write if the document's last put is no later than the match, and its patch has only attributes that the query does not read. A node of 0.3.0 drops the addition, and stays strict.

| option | why not |
| --- | --- |
| Evaluate the query at home | The leader would need each generation's analysis and a Lucene index per match. |
| Take the fields from the compiled query | Each custom query would have to report them, and an omission would delete a non-match. `QueryFields` lists the known clauses, and any other reads everything. |
| Compare only `contentSeqNo` | A region may have matched a put that a restored home has lost. An increment after the restore would put that position inside the range, so the epochs must agree too. |
| A `seq_no` per field of the patch | It would end the false conflict after an earlier change of a field that the query reads, but each update record would grow. Not tried. |
