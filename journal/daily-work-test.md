# An independent test of the change feed, definition changes, search tools, ranking and vectors

The tester wrote none of this code. Every case ran on `local up --regions 2 --secure --heap 512m`, through HTTP.

| area | what was tried | result |
| --- | --- | --- |
| Feed under faults | Three writers, and a consumer on random gateways; three nodes killed, then the cluster restarted | All 4,701 confirmed writes, once and in order |
| Feed and aliases | A cursor and `after_seq_no` across a move | [661](bugs/661-position-outlasts-alias-move.md) |
| Feed and hidden fields | Patches, dotted and escaped keys, `_source_includes`; a rollback before the second region's cutover | [662](bugs/662-rollback-exposes-hidden-change.md) |
| Definitions | 19 cases: `copy_to`, templates, redefined built-in components, keys from scripts, upserts, dots, escapes and arrays | No wrong answer |
| Synonyms | 14 changes under searches, aggregations and `hybrid` on four gateways, with an open point in time | One answer per watermark |
| Ranking and `knn` | 20,000 documents, 81 rounds of updates and deletes, a mapping change and a rebuild. A model checked 938 searches, and a copy built from the feed. | No difference |
| Recall | Outliers, clusters, and norms of 10⁻⁴⁰ and 9 × 10¹⁷ | [660](bugs/660-quantization-loses-neighbors.md) |
| Roles | `_tasks`, `_cancel`, `_slow_searches`, `_stats`, `_cat/shards`, `/metrics`, `/_ui` and variants of `/_ready`, without a key and with each role | Only `admin` saw another key's query |
| Invalid input | 25 scripts, up to 4,000 levels deep; cursors; a synonym rule of 20,000 words | 200 or 400 |
| Memory | 40 concurrent searches with 15 `knn` of `k` 10,000, or 16 new scripts; 100 slow consumers of 8 MiB pages | 200 or 429, and no node ended |

`GET /_ready` agreed with searches after each kill. With any parameter or a trailing slash, it needs a key.
A score script reads the doc values of a field that `_source` hides.

**Not tried:** mixed versions, a restore of home, a catch-up past retention, the status page in a browser, and recall on a confirmed graph search.
