# Placement by size

**Problem.** Placement counted copies. Four markets that each create one large and two small indexes repeat the same placement, and three nodes
held 20,000, 20,000 and 0 documents. A new index is empty, so no rule at its creation can know better.

**Decision.** Once the counts have settled, `ShardExchange` swaps one large shard of a node for a small one of another. The counts stay equal, so the
balancing by count has nothing to undo. On real processes the same nodes reach 15,000, 15,000 and 10,000 within 30 s.

| condition | reason |
| --- | --- |
| The target has under 80% of the source's documents per weight | Small differences move nothing. |
| The target's load rises by at most three quarters of the difference | The higher load falls with each exchange, so they end, and a little growth reverses none. |
| The large shard has twice the documents of the small one, and 1,000 more | An exchange copies both. |
| Both moves keep each index's quotas and zones, and fit the disks | As for any other move |
| No copy is recovering, every node is up, no rebuild runs, and searches do not queue | One exchange runs at a time. |

| option | why not |
| --- | --- |
| Loads in documents instead of copies, in every rule | Quotas, zones and the limit on replicas rest on counts, and each report would change the loads. |
| Counts per size class | A shard at the edge of a class would move back and forth. |
| Bytes instead of documents | A report has them only per node, and merges change them by a factor of two. |

Documents are only an estimate of cost: an index of large documents, or a busy small one, still needs weights. `placement.max_concurrent_moves: 1` prevents exchanges.
