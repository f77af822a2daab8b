# Contradictions in the manual of 0.4.0

An independent model reader listed 25 pairs of statements that contradict each other or the brief. Each was compared with the code, or with the entry of its bug.

## The product is wrong

The promise stays as it was, and the bug is in [the list](bugs/README.md).

| promise | bug |
| --- | --- |
| A lagging region still answers. | 75, 77 |
| A rebuild has no downtime. | 820, 822 |
| A leader's failure fails no write. | 257 |
| A power loss of a region is survived while it is cut off. | 948 |
| 400 million listings and 200,000 searches/s | None: these are [missed speed goals](../docs/performance.md). |

## A sentence was wrong or incomplete

| subject | what holds |
| --- | --- |
| Deleted documents and connectors | The default keeps a delete final. Only an index that asks for `allow_recreate` relists an id, as P2 already said. The README now says so too. |
| The watermark of a point in time | The client asks for that older state by name. P3 said so, and the README did not. |
| The exceptions to the guarantees | The faults outside the fault model are exceptions too. |
| A new `_source` filter before the cutover | Hits, scores and aggregations come from one generation. The filter only removes fields, and waiting for the cutover was the leak 291. |
| "Durable in the home region's log" | With three log regions, which an operator chooses, a majority spans two regions. |
| Exact reads and `knn` | The choice of neighbors is approximate by design. A document that is stored unindexed is the limit of bug 17. |
| A 4xx is not saved | A write by query reports its saved writes in counts, and never in a bare error. |
| `write.min_rate` | Low-priority writes keep a quarter of it. |
| The role `read` and monitoring | Slow and running searches show other clients' queries, so they need `admin`. |
| The acknowledgement marker | A relay's expires after 30 s. |
| Changes in place | The README's summary omitted `_meta` and `search_analyzer`, and promised every unwritten field. |
| A deleted index's 24 hours | That is the default. |
| A rebuild's cores | Up to half of them (`BackfillLimits`), as far as they are idle. |
| The minimum share of bulk work | It differs by class, so I7 now refers to that table. |
| Rank features | They are attributes without doc values (`AttributeFields`). |
| Ignored parameters | The list lacked those of vectors and dynamic templates. |
| Shopware's `number_of_replicas` | It is capped at one copy per index node (`ShardBalancer`), not refused. |
| One `cluster.yaml` | A replacement needs the new file only on the new node. |
| The state `mismatch` | The API has the flag `history_mismatch`, which only `tidemark status` shows as a state. |
| `bin/test` | The tests of connectors are a profile. |
