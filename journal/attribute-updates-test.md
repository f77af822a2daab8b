# A test of attribute updates on real processes

An independent model tester tried to lose a confirmed update, count an increment twice, or read an old value. **It found no bug.** One mismatch, [below](#one-mismatch-that-did-not-repeat), is probably the test's own.

Each cluster had two regions 30 ms apart, and six processes with 768 MB heaps on five cores. The test programs were not kept.

## Against a model of the documents

Two runs on 90,000 documents compared totals, order, sources and aggregations with a model, at the watermark of the last write. They had about 205,000 writes after the loads,
1,415 checked searches, and 152 more in points in time. Unchecked searches made the nodes build access paths and cache aggregations, which the first run's metrics confirmed.
A second writer sent 301,650 increments to 300 counters. None had an unknown outcome, and every counter was exact in both regions after each step.

The writes were scripts, partial updates, whole documents and deletes. Sources had three styles of white space, numeric and empty strings, fractions in integer fields,
malformed values, nulls, arrays, dotted keys, and two notations of dates.

| crossed with, once each | result |
| --- | --- |
| A local rebuild; a point in time across `_update_by_query`; one held through 70 s of writes | Exact |
| SIGKILL of the leader and an index node, with a point in time open | Exact; `verify` clean |
| A local rebuild that retypes attributes to `keyword` and `double`, sorts the index by a third and doubles the shards, with a node killed | Exact; `verify` clean |
| Its rollback | Exact |
| A rebuild from home that adds a multi-field and maps an updated unmapped field, with the leader killed | Exact; `verify` clean |
| Deleting and restoring the index under increments | Exact; `verify` clean |
| A rebuild that hides an updated field (twice) | See below; `verify` clean |
| A cut past retention, with all three nodes of the region killed; one snapshot catch-up | Exact; `verify` clean |

## Guesses from reading the code, all wrong

| guess | test | why it holds |
| --- | --- | --- |
| `AttributeRules` checks only the new value, and `UpdatedDocValues` cannot add one. So a change from `""` or a malformed value to 5 is invisible. | Filters, sorts and sums after that change, on numbers and dates | `tryApplyUpdate` refuses it, and the replica indexes the patched source. |
| A patch changes the wrong literal, or misses a derived field. | 25 source forms with 18 literals, beside an index whose documents were always replaced, through two rebuilds and a rollback: 477 comparisons. They had escaped keys, two spellings of a path, `copy_to`, `null_value`, no doc values, nested and disabled objects, 18 changed fields, `-0.0` and the extremes of `long`. | Home and each replica decide separately whether a patch applies in place. |
| `MatchFields` misses a field, so a cached aggregation ignores its updates. | 93 repeated searches beside such an index, with one field changed per round: 18 rounds at 20,000 documents, and 14 at 70,000, the last five with values outside the initial range. They had `min_score`, `multi_match` on numbers, sub-aggregations, `collapse` and points in time. | An unknown query counts as reading every field. |
| `_update_by_query` writes a document that no longer matches. | Four concurrent decrements of the matches of `v = 3`, in nine query forms | Each document was written once; the other attempts were conflicts. |
| A change of leader repeats a page of `_update_by_query`. | Three concurrent increments of 5,000 documents, with the leader killed after 1 s | Every value was 3. |

## One mismatch that did not repeat

In the first run, one search returned the fields that a rebuild was hiding, 41 s after that rebuild began. The test waited at most 40 s for the cutover, and then
went on without checking it. So the search probably preceded the cutover, but its generation was not logged, and the next read was already filtered.

With the wait corrected, the step passed. In 47 more such cutovers of small indexes under increments, none of 8,103 responses had the hidden field at the new generation.
Three had it at the old one, up to 49 ms after the other region's cutover, which is within the replication lag. That is [bug 540](bugs/540-hidden-field-outlasts-first-cutover.md).

## Not tested

Mixed versions, alias moves, power loss, a restore from a backup, external versions, upserts, `best_compression`, and high write rates.
Segment sizes were not read, so no segment is known to have had 65,536 documents.
