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
