# The defects of 0.1.0, on running clusters of both builds

2027-01-08. **Decision:** a fix counts once the same input has failed on `d27396d` and passed on this build, through the commands and the HTTP API.

## The problem
The tests of these fixes use classes that `d27396d` lacks, so nobody had seen them fail there, and some fixes had never run on a cluster.
[release-comparison.py](release-comparison.py) sends the same inputs to a local cluster of either build. It found that two fixes were incomplete.

Each row is one run, on three oversubscribed cores without the optimizing compiler, with 1 GB of heap (2 GB for the phrases).

## `load`
| input | `d27396d` | now |
| --- | --- | --- |
| CSV cells `"12,305,417"` and `"38,40"` | 12305417 and 38.4, exit code 0 | Stops before writing, and asks for `--type` |
| NDJSON with 0.99 after 10,000 whole prices | Exit code 0; the range 0 to 1 misses it | Found |
| CSV with 0.99 after 10,000 prices `400.0` | The row is rejected | Found |
| Prices `"100.00"` and `"5.00"`; a range below 20 | Returns 100.00 | Returns 5.00 |
| A date in JavaScript's format; a range around it | No hit | Found |
| A word of two Chinese titles; of a Thai title | 0 of 2; 0 of 1 | 2 of 2; 1 of 1 |
| A last row `Total` | A document | Rejected |
| A TSV cell `"Vintage" lamp` | The load ends | Loaded |
| `M` and `XL` after 98 numbers | Those rows are rejected | Stops before writing, and asks for `--type` |
| A row over external version 100 | Overwrites it; version 101 then gets 409 | Rejected; version 101 gets 200 |

## Nodes
| input | `d27396d` | now |
| --- | --- | --- |
| Paging through 487 hits by score, after a restart and 35 s of updates, with 8 clients | All 100 passes with `search_after` and all 100 with `from` are wrong, by up to 196 duplicates and 183 missing | None of 200 is wrong |
| A rebuild that drops `status` | 202; `must_not` then returns the banned listing | 400 that names the field |
| A rebuild that retypes it | 202; the filter then gets 400 | 400 that names the field |
| A manual cutover at home; a cut; a later rebuild is aborted; the cut heals | The other region switches unasked | It stays for the 30 s observed, and switches on request |
| 1 MB of 255-letter words in 32 `edge_ngram` fields | 201; both holders run out of memory | Started on that data directory, it replays the record, stores it unindexed, and serves a later write |
| 60,000 empty buckets with 1,000 `stats` | No response in 60 s, in three runs. In the third, the gateway then ran out of memory. | 400 in 2.5 s |
| 256 such histograms in one `_msearch` | Sent alone, the gateway runs out of memory after 32 s | 413 in 1.5 s |
| A sub-aggregation name of 40,000 characters | Sent alone, the gateway runs out of memory after 7 s | 400 in 0.6 s |
| A log node is drained, removed at `safe_to_stop`, and killed with the leader | In the second attempt, no write is saved for the 45 s observed | Saves in three of three attempts |
| Every `host` changes | Red, and no log line names an address | Exit code 1, with both addresses. A node that was killed before its first gossip round only logs that error. |
| The certificates expire | Green before and after, and no log line | Warnings before; yellow after |

## The end of a search
400 documents of 20,000 equal words, and a phrase of 1,000 such words. The time is from a timeout of 1 s, or a disconnect after 1 s, until no search thread is runnable.

| | timeout | disconnect |
| --- | --- | --- |
| `d27396d` | 31 s, 13 s | 18 s, 17 s |
| This build, at first | 5.1 s, 1.9 s, 3.0 s; in another run 166, 97, 116 ms | 5.4 s, 2.2 s, 2.5 s; in another run 25, 35, 16 ms |
| After the changes below | 118, 63, 61 ms | 25, 14, 12 ms |
| The same, 100 words with a slop of 3 | 91, 83, 85 ms | 14, 14, 14 ms |

Thread dumps showed two loops over the in-memory segment. A phrase's weight counts the document frequency of each of its terms, which had no deadline check.
And the postings scanned every occurrence of a document, for 16 clauses between two checks; they now use a binary search beyond 16 occurrences.
The two changes were not measured separately, and the machine's load differed between the runs.
The hedged call starts 50 ms later, which probably explains that much of each timeout. Phrases of 10,000 and a million words get 400.

900 replicas on a node are in [resource-budgets](resource-budgets.md#small-flushes). With 300 writes/s on 16 cores, two of three nodes of `d27396d` died at `vm.max_map_count` within 123 s.
`f0a33f4b` had at most 19,135 mappings after 130 s, a number that was still rising, and 180 ms of lag.
