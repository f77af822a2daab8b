# All metrics and log messages

## Metrics

The names omit the prefix `tidemark_`.

| topic | metric | on | meaning |
| --- | --- | --- | --- |
| Lag | `region_lag_seconds` | relays | The bound that reads report; `+Inf` if none is known. Take the minimum by `region`. It needs no path to home. |
| | `region_watermark`, `relay_received_seq_no` | relays | The read point, and the end of the received log. |
| | `replication_lag_seconds`, `replication_state` | the leader | `GET /_replication`, by `peer_region`. The series of the current `state` is 1. |
| | `cluster_region` | all | 1 for each `peer_region` that the scraped gateway knows. |
| | `home_write_hold` | log nodes | 1 on the leader of a restored home that [holds writes](../../docs/backup.md#the-write-hold). |
| | `relay_connected`, `relay_wan_active`, `relay_gaps_total`, `relay_history_mismatch` | relays | Whether it has a source; whether it pulls the region's WAN copy; catch-ups past retention; a conflict with home. |
| Traffic | `relay_wan_bytes_total` | relays | Received from other regions, by `lane`: `live` or `bulk`. |
| | `transport_sent_bytes_total` | all | Sent, by `lane` and `peer_region`. |
| | `channel_retransmitted_frames_total`, `transport_dropped_messages_total` | all | Frames sent again; messages that were discarded. |
| | `channel_log_bytes`, `channel_subscriptions` | log nodes, relays | The size of the retained channel, and its subscribers. |
| Writes | `home_leader`, `home_write_rate_limit` | the leader | 1 while it leads; the most writes per second that [flow control](../../docs/writes.md#flow-control) admits. |
| | `home_write_latency_seconds` | the leader | By `stage`: `sequence` from a request's arrival to its last position, `total` to its response, `lease` for the waits for renewals and reservations of a request that has any, and `encode` from the end of a batch to its append. |
| | `home_applied_seq_no`, `home_store_seq_no` | log nodes | The position that the node has published, and the one that its store shows. |
| | `home_backfill_documents_total`, `home_store_corruptions_total` | log nodes | Documents read for backfills; corruptions found. |
| Raft | `raft_leader`, `raft_term` | log nodes | 1 on the leader; the current term. A term that keeps rising means repeated elections. |
| | `raft_recovered` | log nodes | 1 while the node is a voting member that has applied everything committed before its start, and is within three election timeouts of a leader's commit index. Otherwise health lists it as recovering. |
| | `raft_applied_index`, `raft_commit_latency_seconds` | log nodes | The last applied entry; on the leader, the time from an append to its application. |
| | `raft_checkpoint_received_bytes_total`, `raft_failures_total` | log nodes | The size of the checkpoints copied; restarts of the Raft server after an I/O or internal error. |
| Queues | `transport_inbound_queue_bytes` | all | Messages that wait for a `role`, by `lane`. The limit is `transport.max_inbound_bytes`. |
| | `transport_pending_calls` | all | Requests to other nodes that await a response. |
| | `home_write_pending_bytes` | the leader | Writes that await their commit. |
| | `backfill_in_flight_bytes` | relays | Backfill chunks that are requested and not yet received. |
| Searches | `search_response_cache_hits_total` | index nodes | Calls that were answered with an [earlier response](search.md#repeated-requests). |
| | `search_aggregation_cache_hits_total` | index nodes | Segments whose [aggregation results](search.md#aggregation-results) were reused. |
| | `search_paths_bytes`, `search_paths_limit_bytes` | index nodes | The memory that [access paths](../../docs/search.md#search-cache) have reserved, and its limit. |
| | `search_paths_incomplete_segments` | index nodes | Segments that lack a path that would pay. If it stays above 0, raise `search.postings_cache_ratio`. |
| | `search_vectors_bytes`, `search_vectors_pending_builds`, `search_vectors_scanned_rows_total` | index nodes | The memory of [partitioned vectors](../../docs/vectors.md#recall-and-memory), their unfinished builds, and the vectors that searches have scanned. |
| | `search_paths_builds_total`, `search_paths_evictions_total` | index nodes | Builds of paths, and the paths that were removed to make room. |
| | `search_reader_distance_ticks` | index nodes | For a sample of searches, the later ticks whose writes they had to undo in the paths. A mean over 2 makes searches slower, and means that another replica holds back the read point. |
| | `search_queue_size`, `search_queue_delay_seconds`, `search_rejected_total` | index nodes | Searches that wait for a thread, their wait, and those refused. |
| | `memory_used_bytes`, `memory_limit_bytes`, `memory_waiting`, `memory_wait_seconds`, `memory_refused_total` | gateways, index nodes | By `pool`: the reserved memory and its limit, the reservations that wait and their wait, and those refused. |
| | `read_stage_seconds` | gateways | Time by `stage`: `point_wait` until a read has its watermark, of which `exchange` is the calls to the relays; `first_round` and `later_round` until all shards have answered; `call` for one index node. |
| | `read_replacement_calls_total` | gateways | Calls that hedge or replace a call to another replica. |
| | `search_repeated_total` | gateways | Searches that were repeated because an index node had omitted something that the result needed. |
| | `write_low_priority_total`, `home_write_low_priority_rate_limit` | gateways, the leader | Writes sent with [low priority](../../docs/writes.md#flow-control); the most of them per second that home admits. |
| Writes | `write_skipped_total` | gateways | Writes that [`skip_writes_to_deleted`](../../docs/writes.md#results-by-the-state-of-the-id) has dropped. If it rises with each edit, the feed needs `allow_recreate: always`. |
| HTTP | `http_requests_seconds` | gateways | Requests, by `access` and `status`. |
| | `http_connections`, `http_inflight_requests`, `http_inflight_bytes` | gateways | Open connections, and requests in progress. |
| TLS | `tls_certificate_remaining_seconds` | all, with TLS | The time until the node's [certificate](../../docs/security.md#certificates) expires. |
| Rebuilds | `rebuild_documents_done`, `rebuild_documents_expected`, `rebuild_state` | the leader | `GET /{index}/_rebuild`, by `index` and `peer_region`. |
| | `index_backfilled_documents_total`, `backfill_rate_limit` | index nodes, relays | Documents copied; the pacer's bytes per second. |
| CPU | `index_cpu_seconds_total` | index nodes | By [work `class`](../../docs/architecture.md#threads): `apply`, `search`, `storage`, `maintenance`, `background`. |
| | `index_background_suspended_seconds_total` | index nodes | The time for which queued searches have held a rebuild to its minimum share of the CPU. |
| | `thread_cpu_seconds_total` | all, on Linux | By `class`: `gc`, `jit`, `network`. |
| Replicas | `index_applied_records_total`, `index_refresh_seconds`, `index_commit_seconds` | index nodes | The work of following the log. |
| | `index_tick_delay_seconds` | index nodes | From a tick's arrival until a shard has its reader. |
| | `index_replicas`, `index_copied_bytes_total` | index nodes | Replicas on the node; the progress of peer copies. |
| | `index_replica_failures_total` | index nodes | Replicas closed for corruption or an I/O error. Alert on any increase. |
| | `index_unindexed_documents_total` | index nodes | Documents that are stored but not searchable, wholly or in some fields, because indexing failed. The log names them. Alert on any increase. |
| | `verify_inconsistent_replicas_total` | gateways | The findings of [verifications](../../docs/recovery.md#verify-the-replicas). |

Every node also has Micrometer's `jvm_*`, `process_*`, `logback_events_total`, and `disk_free_bytes` for its data directory.

`GET /_metrics/ticks` shows where lag arises in this region. It lists `events` for the last 64 ticks of each `relay`:
`seq_no`, `age_us`, and the `stage`, which is `synced` (in the relay's log), `opened` (by every shard) or `published`.

## Logs

A node logs to standard error, one line per event, in UTC. It logs changes of state, not requests.

| message | from | meaning |
| --- | --- | --- |
| `Region [eu] is current`, `behind`, `stale` | each relay of `eu` | The lag passed 3 s or `stale_after`. It is current again below 2 s. |
| `lag_ms 2100: received from us-1 300 ms, synced 350 ms; ticks behind …` | each relay | How far each stage is behind, and the slowest replicas, while the lag exceeds 1.5 s or a serving replica is 30 ticks behind. |
| `3 of 20 subscriptions are over 1 s behind` | log nodes and relays | Each with its limit: `credit` (the subscriber is slow), `log read` (this node is), or the link's round trip and rate. |
| `Nodes [eu-2] of region [eu] are down or recovering` | each relay of `eu` | Logged once it has lasted about 2 s. |
| `Region [eu] is live, fed by [us-west]`, `unreachable`, … | the leader | A change of state or of the relay tree. A new leader logs every state once. |
| `Generation 2 of index [listings] in [eu] is building`, `ready`, `active`, `failed` | the leader | A rebuild's steps. |
| `The cutover of index [listings] in [eu] waits for 2 replicas` | the leader | Every 30 s, with their shards and nodes. |
| `Shard 3-2-0 prefetches from eu-4, and lacks 310 MB` | index nodes | Every 30 s, the phase of each replica that lacks the read point. |
| `Background work has used 85% of a core` | index nodes | Every 30 s of a rebuild, with the share of that time for which searches have held it to its minimum. |
| `Index [listings] is stored under id 3` | the leader | Index nodes name a shard by id, generation and number, as in `Shard 3-2-0`. |
| `leading term 4`, `no longer leading term 4` | log nodes | Elections. |

A message can quote a client's text. Control characters in it become spaces, and every line of a stack trace is indented, so
a line that starts with a timestamp is always the node's own. `TIDEMARK_JAVA_OPTS=-Dtidemark.log.level=DEBUG` changes the
level, and `-Dratis.log.level=INFO` that of Raft.

## The slow log

```sh
curl -X PUT "$TIDEMARK/listings/_settings" -H 'Content-Type: application/json' -d '{"index.search.slowlog.threshold.query.warn": "1s"}'
```

A gateway logs each search of the index that takes at least that long, as `slowlog` and one line of JSON. `.info` is a second threshold. Both are `-1`, off, by default, and are ignored until the cluster has version 0.4.

| key | meaning |
| --- | --- |
| `index`, `status`, `started_at`, `task` | An `_msearch` counts as one search, of its first index. |
| `took_millis` | The whole request, including any wait for [freshness](../../docs/api.md#freshness) |
| `key`, `opaque_id` | The name of the API key, and the header `X-Opaque-Id` |
| `source` | The first 4,096 bytes of the body |

Whatever the thresholds, `GET /_slow_searches` returns the region's 20 slowest searches of the last 15 minutes, from 100 ms on. It needs the role `admin`, to which the [status page](../../docs/monitoring.md) also shows them.

| metric | meaning |
| --- | --- |
| `tidemark_search_requests_seconds` | The count, sum and maximum of searches' durations, by `index` and `key` |
| `tidemark_search_slowlog_dropped_total` | Lines that were dropped because 256 were waiting for the log |

## Running searches

```sh
curl "$TIDEMARK/_tasks?detailed&pretty"
curl -X POST "$TIDEMARK/_tasks/eu-2:1799510400000042/_cancel"
```

These need the role `admin`, and cover the searches, counts and scroll pages of every gateway of this region. Writes by query are not tasks.

| endpoint | effect |
| --- | --- |
| `GET /_tasks` | Lists each gateway's 1,000 oldest. It takes `actions`, `nodes`, `detailed` and `group_by`. A gateway that does not answer within 2 s is in `node_failures`. |
| `GET /_tasks/{id}` | Describes one; 404 once it has ended. |
| `POST /_tasks/{id}/_cancel` | Stops it, also on the index nodes. Its client gets 400 `task_cancelled_exception`. |

## Sizes

Both endpoints need the role `read`, and describe the generation that serves this region. An index may be a pattern with `*`.

| endpoint | returns |
| --- | --- |
| `GET [/{index}]/_stats[/{metrics}]` | The metrics `docs` and `store`. `primaries` counts one replica of each shard, and `total` all. `_shards.successful` counts those that answered. |
| `GET /_cat/shards[/{index}]` | One row per replica: `index`, `shard`, `prirep`, `state`, `docs`, `store`, `ip` and `node`. It takes `format`, `h`, `v` and `bytes`. |

`store` is the replica's disk use, with its older commits and running merges. New documents reach the disk within about 10 s.
A replica without figures is `UNASSIGNED` if its node is down, and `INITIALIZING` if it is being restored or runs release 0.3.0.

On `local up --regions 1` with five cores, both took 6 to 11 ms once warm, for 1,000 and for 200,000 documents. The cancellation of an aggregation of 27 s returned in 14 ms.

## The status page

Open `/_ui` on any gateway. With API keys, the browser asks for a user name, which can be anything, and a password, which is
the key.

| panel | shows |
| --- | --- |
| Header | The leader, its commit position, and the health of the gateway's region. The reasons appear below it unless that is `green`. |
| Relay tree | The region from which each region receives the log, and the WAN traffic of the live and bulk lanes. |
| Lag | The leader's bound on each region's lag, on a logarithmic axis, with the promised 3 s dashed. It includes the age of the region's last report. The history is kept in the browser, for 10 minutes. |
| Regions | State, watermark and the generation that answers for each index. |
| Rebuilds | Each region's progress. The total grows until every shard has started. |
| Search | Words are matched against every `text` and `keyword` field. Input that starts with `{` is a search body. The gateway's own region answers. |

The page polls the public API once a second and loads nothing else. Without a leader it shows only its own region. Its
Content-Security-Policy allows one script and one style sheet, by hash, and forbids markup from strings.
