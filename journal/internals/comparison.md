# Comparison with OpenSearch

`bin/tidemark compare` starts Tidemark and a tuned OpenSearch 3.5 on this machine, runs the
[standard workload](../../docs/benchmark.md) against each, and checks that their answers agree. It prints a table and one JSON line,
and exits with 1 if a check fails. [Performance](../../docs/performance.md) has the results.

```sh
.ci/install-opensearch /tmp/opensearch    # from conda-forge, with micromamba
bin/tidemark compare --opensearch-home /tmp/opensearch --secure
```

The defaults need about 20 cores, 40 GB of memory, 20 GB in the temporary directory and 25 minutes.

## Method

Tidemark runs as one region with a process for each role: three log nodes, three relays, two gateways and one index node for
each copy, with 4 GB of heap each. OpenSearch is one node with one copy and no TLS. Both get the same requests.

| step | what is measured |
| --- | --- |
| 1. Load | The time until every listing is searchable. Then it waits until the merges have ended. |
| 2. Searches under writes | Writes and lag probes run throughout. After the warm-up, phases of 4 s alternate: no searches, the standard mix, and queries that never repeat; then the same for each query class. A search costs the CPU time of all processes but the log nodes in its phases, beyond that of the two nearest phases without searches. |
| 3. Writes alone | CPU time from idle to idle, so the merges and compactions that the writes leave pending count for both. For Tidemark it is that of the index nodes, relays and gateways divided by the copies, plus a tenth of the log nodes', since a deployment has ten copies. |
| 4. Agreement | 5,000 searches go to both. Totals, sort values and sources must be equal; so must the ids when all matches fit on the page, and the facets when OpenSearch's are exact. Scores are not compared, since OpenSearch's depend on unmerged deletions. |

Concurrent writes to one listing may take effect in either order, and OpenSearch lets a late edit recreate a deleted
listing, which changes the choice of later writes. Before step 4, the listings that differ are rewritten in OpenSearch.
Steps 2 and 3 include the [checks of bench](benchmark.md#checks).

Expect noise of about 0.5 cores divided by the search rate in a figure of step 2, more with few rounds. OpenSearch must not
be saturated: at 10 million listings on 32 cores, give `--search-rate 1000` or less.

## OpenSearch's settings

| | |
| --- | --- |
| Index | The same mapping and index sort; a 1 s refresh; an asynchronous translog that is flushed at 2 GB |
| Merges | A 2 MB floor; no compound files; no merges on refresh; no throttling |
| Searches | The query and request caches on; no concurrent segment search |
| JVM | 8 GB of heap; the parallel collector; compact object headers; the vector module |

## Flags

| flag | default | meaning |
| --- | --- | --- |
| `--opensearch-home DIR` | `TIDEMARK_OPENSEARCH_HOME` | The directory that `.ci/install-opensearch` filled. |
| `--only tidemark`, `--only opensearch` | both | Measures one of them. |
| `--concurrent` | | Measures both at the same time. It halves the time, needs about 32 cores, and each one's load raises the other's CPU time. |
| `--workload` | `standard` | Or [`marketplace`](../../docs/benchmark.md#the-marketplace-mix), which needs a lower `--search-rate`. |
| `--listings`, `--seed` | 2500000, 1 | |
| `--write-rate`, `--search-rate` | 1,500 per million listings, 4500 | Per second. |
| `--warm-up`, `--write-duration` | `60s`, `2m` | Of steps 2 and 3. |
| `--rounds`, `--class-rounds` | 10, 2 | How often step 2 repeats its phases. |
| `--shards`, `--opensearch-shards` | 1 per 2.5 million listings | |
| `--replicas`, `--secure`, `--set KEY=VALUE` | 0 | Tidemark's further copies; TLS and API keys; a cluster setting. |
| `--dir DIR` | | Uses a running cluster, such as one of another version, from `local up --regions 1 --separate-roles`. |
| `--opensearch-set KEY=VALUE`, `--opensearch-java-option OPTION` | | An index or node setting; a JVM option. |

## Your own requests

`rig/scripts/compare_requests.py` compares any searches on two running servers of this machine, without TLS. Load the same
index into each, with ids from 0; `--index` names it. [compare.sh](../cars/compare.sh) starts and loads both. The example's [20 requests](../review-requests.jsonl) are in
neither benchmark mix, and take about 4 minutes.

```sh
rig/scripts/compare_requests.py journal/review-requests.jsonl "$TIDEMARK_URL" PID,PID,... "$OPENSEARCH_URL" PID
```

Each line is `{"name": ..., "body": ...}`. Placeholders in the body's strings take their values from one random listing:

| placeholder | value |
| --- | --- |
| `$WORD1`, `$WORD2`, `$WORD3` | Consecutive words of the title, none among the 100 most frequent |
| `$PREFIX`, `$TYPO` | The first three letters of `$WORD2`; `$WORD1` with one letter replaced |
| `$ID`, `$BRAND`, `$DEALER_ID`, `$FEATURES1` | The id; any field in capitals, with `_` for a dot; an element of an array |

After a warm-up, the servers alternately get the same batch of each request on 8 `--connections`, for 3 `--rounds`. A batch
takes the slower server about 1.2 `--seconds`. The table has each server's CPU time per search in µs, less its idle rate;
the second's divided by the first's; and how many answers and scores differ. The script exits with 1 if a request fails.
Totals, sort values and aggregations are compared before and after the rounds. `--write-rate` changes prices and indexes documents again meanwhile;
without it, both servers can reuse responses.
