# The audit

`bin/tidemark audit` records what clients send and get back while faults occur, and checks that history against the
[guarantees](../../docs/guarantees.md). It uses only the HTTP API, and exits with 1 after any violation.

```sh
bin/tidemark audit --seed 7 --duration 5m                   # a cluster of its own, with random faults
bin/tidemark audit --dir /tmp/shop                          # the same faults on a running local cluster
bin/tidemark audit --url $URL1,$URL2,$URL3 --duration 20m   # no faults: inject them from outside
bin/tidemark audit --check /tmp/run/history.json.gz         # checks a saved history again
```

Give `--url` two or more gateways of every region. The audit needs an `admin` key, and leaves its index `audit-*` in the
cluster. Its faults with `--dir` delete and damage node data, so use a cluster that you can lose.

| option | default | meaning |
| --- | --- | --- |
| `--seed N` | random | Fixes the sequence of faults. Timing, and which node leads, still vary. |
| `--output DIR` | a temporary directory | Receives `history.json.gz`, and its own cluster's logs. The cluster's data stays only after a violation. |
| `--write-rate N`, `--read-rate N` | 500, 30 | Writes per second in all; reads per second on each gateway |
| `--rebuild-interval TIME` | `8s` | The time between attempts to start a rebuild. Some are aborted, some switch manually, and some are rolled back. While one retains a generation, one region returns to it for 2 s. |
| `--allow-recreate` | off | Audits an index with `allow_recreate` |
| `--faults KIND,...` | all but `long_pause` | See below |
| `--max-fault-duration TIME` | `8s` | A fault lasts from 2 s to this. |
| `--max-lag TIME` | `3s` | The limit on lag, and on a region's time without an answer. With `0s` both are only reported, which suits outside faults that disconnect regions. |
| `--stale-after TIME` | `60s` | Must equal the cluster's `stale_after` |
| `--recovery-timeout TIME` | `2m` | The limit on recovery after each episode, and on convergence at the end |

Its own cluster takes the options of [`local up`](../../docs/testing.md#a-local-cluster). The defaults differ: three regions, 10% of channel
messages reordered, 10% duplicated and 1% dropped, a `stale_after` of 4 s, and 512 KiB of retention.

## Faults

An episode is one fault, or two of which the second starts during the first or during the recovery from it. The next
episode starts once every region is green. A region loses at most one disk in an episode.

| kind | effect |
| --- | --- |
| `kill`, `pause`, `long_pause` | SIGKILL and a restart; SIGSTOP; SIGSTOP for 65 s. At least a quarter of all node faults hit the leader. |
| `empty_disk`, `old_disk` | A restart without data, or with a copy taken seconds earlier |
| `corrupt_file`, `torn_write` | A restart with one byte of any file inverted, or with a recently written file truncated |
| `full_disk` | Every file write of the process fails. It needs `prlimit`. |
| `cut`, `cut_inbound`, `cut_outbound`, `flap` | All links of a region, or its link to home: both ways, one way, or on and off about once a second |
| `kill_region`, `kill_cut_region` | Every node of a region is killed, home included. In the second, it must answer again while still cut off. |

Power loss, slow disks, packet loss and partitions inside a region need separate machines and `--url`.

## The checks

| check | method |
| --- | --- |
| Linearizable writes | One sequential execution of the [write rules](../../docs/writes.md) must explain each document's results and reads, and the sum of its increments. A write with an unknown outcome may take effect once or never. If it got a 503 or 504, it must precede every write that was sent 30 s, its `timeout`, after that response. |
| Exact state | Each document returned or missing must equal its state at the response's watermark. So must counts and sums, over a group of 16 documents and over the index. |
| Facets and scores | For every ten reads, one ranked search with facets over the index goes through an alias three times: in a form that repeats, in one that misses the aggregation cache, and as a preview of an adjacent generation. Its synonyms change every 3 s. In all regions, facets must be equal at one watermark, and scores at one watermark and generation. |
| Repeated searches | For every hundred reads, one search is sent nine more times within 40 ms through two gateways, so that [responses are reused](search.md#repeated-requests). Five get every check of a read. Four preview an adjacent generation, and must have its layout and the same documents at the same watermark. |
| Point in time, scroll | One gateway opens it, and another reads it while writes continue. Every page must have the first watermark, and together they must be the exact state at it. |
| Change feed | One consumer in each region, and one that moves between them, keep a replica from the [feed](../../docs/changes.md), and start again from a scroll after a 410. The replica's document after each change, and its count and sum at each cursor, must be the exact state there. Each acknowledged write must appear once. |
| Order | Watermarks, generations and versions are compared with every response that ended before the read began, through any gateway of the region. |
| One generation | Each layout's analyzer indexes a different word, and each hit's score shows which. |
| Lag | From the acknowledgement to the region's first answer that includes the write. It is not checked in a region that the episode disconnects, or in which it stops two nodes of a role. |
| No lost write | At the end, every region is green, the rebuild ends, `verify` is clean, and every document is read in every region. |

All times come from the auditor's monotonic clock. While an unknown write may or may not have been applied, a count or sum
is checked against a range.

The aggregation cache needs segments of over a thousand matches, which the index has after about 100,000 writes. The audit does not
cover `allow_recreate: always`, `skip_writes_to_deleted`, `_delete_by_query`, `_update_by_query`, moving an alias, the roles of API keys, or a restore.

## The report

One row for each episode, or for each 15 s with `--url`, precedes the table of checks and violations.

| column | meaning |
| --- | --- |
| max lag | The highest lag and its region, among connected regions and among all. It includes the trip back to the auditor. |
| writes outage | The longest time between two saved writes |
| reads errors, lost, slow | On gateways that the episode did not stop: error responses, no response, and more than 250 ms above the gateway's fastest answer |
