# Promises of the brief and of the documents at commit 67681933
This list is frozen: a later, weaker document does not remove a promise. Numbers are defaults; `API.md` and `TARGETS.md` are the specifications that the project began with.

## BR: the brief
| id | promise | source |
| --- | --- | --- |
| BR-01 | A write counts as saved only once it is durable in the home region's log. | brief |
| BR-02 | Every saved write is searchable within 3 s in every connected region (any path to home, caught up after an outage), at 30,000 writes/s, 20 million listings, 80-250 ms delay and capped bandwidth. | brief, `TARGETS.md` |
| BR-03 | In a region, across all clients and gateways, a document's visible version never decreases. | brief, `TARGETS.md` |
| BR-04 | In every region, a deleted document stays deleted. | brief |
| BR-05 | Every search response carries the region's applied watermark, which never decreases across the region's clients and gateways. | brief, `TARGETS.md` |
| BR-06 | A region more than 60 s behind still answers, and labels its results stale. | brief |
| BR-07 | Such a region refuses requests that demand fresher data. | brief |
| BR-08 | Cutover is atomic per region: a search sees the old generation or the fully caught-up new one, never a mix. | brief |
| BR-09 | A region cut off for 6 h (650 million operations, beyond retention) catches up from a snapshot plus replay, with no gap and no resurrected delete. | brief |
| BR-10 | With messages reordered and duplicated at 30,000/s, no late edit overrides a delete and no backfill copy overrides a live edit. | brief |
| BR-11 | A rebuild that streams every document over capped links is paced separately and does not starve live replication, so BR-02 holds. | brief |
| BR-12 | Shard counts and mappings change in every region with no downtime of writes or searches. | brief |
| BR-13 | The system is Java, and keeps read-only copies in five regions through a replicated, replayable channel, a relay tree and idempotent, versioned application. | brief |

## WR: writes and durability
| id | promise | source |
| --- | --- | --- |
| WR-01 | A result with `_seq_no` was synced by a majority of log nodes and is never lost; only committed records leave home. | `docs/guarantees.md#promises`, `docs/architecture.md#invariants` |
| WR-02 | A 4xx without `_seq_no`, 429 included, is never saved; a 503, 504 or broken connection is saved at most once. | `docs/guarantees.md#promises` |
| WR-03 | Writes to a document are linearizable; `_version` strictly increases, `_seq_no` is one order for all indexes, and `_primary_term` is 1. | `docs/guarantees.md#promises`, `API.md#writes` |
| WR-04 | A write is sequenced before its `timeout` ends or never: one that got 503 or 504 never overwrites one sent `timeout` later, and `_refresh` then reveals its outcome. | `docs/writes.md` |
| WR-05 | A leader change fails no write: it executes once and gets its original result, unless `timeout` ends, home is unreachable for 3 s or the receipt is gone. | `docs/writes.md` |
| WR-06 | Any region forwards writes to home; after 3 s without a path it answers 503 at once. | `docs/api.md#writes` |
| WR-07 | Each write to a never written, live or deleted id gets the status of the results table; `external`, `external_gte` and `if_seq_no` conflicts get 409, on deletes too. | `docs/writes.md#results-by-the-state-of-the-id` |
| WR-08 | Tombstones never expire: a later write gets 409 (external version not higher), 404 (update without upsert) or 410, and changes nothing. | `API.md#writes` |
| WR-09 | A delete of an unknown or deleted id gets 404 and is saved with a new `_seq_no`. | `API.md#writes` |
| WR-10 | `allow_recreate: true` admits only a create or a higher external version, `always` also a plain index or upsert; the version continues upward, and no rebuild is needed. | `docs/writes.md#results-by-the-state-of-the-id` |
| WR-11 | `skip_writes_to_deleted` turns the 410 or 404 into 200 `noop` with the tombstone's version and position, except with `if_seq_no`, and saves nothing. | `docs/writes.md#results-by-the-state-of-the-id` |
| WR-12 | An update merges objects recursively, keeps the bytes of untouched fields and the notation of numbers; a `noop` returns the current `_version` and `_seq_no`. | `docs/writes.md#results-by-the-state-of-the-id` |
| WR-13 | Bulk items apply in order and fail alone; CRLF, blank lines and a byte-order mark are accepted; an unreadable action line gives 400 with nothing sent. | `docs/api.md#bulk` |
| WR-14 | After a sub-batch (2,000 items or 2 MiB) with a 429 or an unknown outcome, the remaining items are not sent and get 429. | `docs/api.md#bulk` |
| WR-15 | `refresh=true`, `wait_for` and `_refresh` return only once the writes are searchable in that region; a timeout gives 504 with the saved position. | `docs/api.md#writes` |
| WR-16 | An unthrottled bulk load is held to the slowest reporting region's rate, at a backlog of about 1.6 s; 2,000 writes/s are always admitted. | `docs/writes.md#flow-control`, `docs/configuration.md#the-home-log` |
| WR-17 | A paused, slow or restarted node, a recovering region, and one silent for 1.5 s slow no writer; an impaired region admits 1.1 times its baseline. | `docs/writes.md#flow-control` |
| WR-18 | A single write does not wait behind a large bulk (round-robin, 128 operations or 256 KiB); a write queued for 10 s gets 429. | `docs/writes.md#flow-control` |
| WR-19 | No record can stall a region: home rejects what a generation cannot index. | `docs/architecture.md#invariants` |

## RD: reads, watermark and staleness
| id | promise | source |
| --- | --- | --- |
| RD-01 | Every read, count and aggregation reflects exactly the writes with `_seq_no` <= `watermark`, on all shards. | `docs/guarantees.md#promises` |
| RD-02 | A read that starts after another has finished, through any gateway of the region, has an equal or higher watermark, except in a point in time. | `API.md#reads`, `docs/guarantees.md#promises` |
| RD-03 | Every read, 404 and 412 included, has the four `X-Tidemark-*` headers and `_replication` (per item in `_msearch`). | `API.md#reads`, `docs/api.md#freshness` |
| RD-04 | A document read is never ahead of search, and all searches of an `_msearch` use one read point. | `docs/api.md#endpoints`, `docs/search.md#fixed-limits` |
| RD-05 | A read answered under `min_watermark=N` includes write N, in any region; one answered under `max_lag` has at most that lag. | `docs/api.md#freshness` |
| RD-06 | An unmet demand waits up to `freshness_timeout` (1 s), not at all in a stale region, then gets 412 `stale_region_exception`. | `docs/api.md#freshness` |
| RD-07 | A demand that is met is served, stale or not; of a parameter and its header, the stricter applies. | `API.md#reads`, `docs/api.md#freshness` |
| RD-08 | `lag_ms` is an upper bound under any clock skew: every write saved longer ago is included. | `docs/guarantees.md#promises` |
| RD-09 | `stale` is true exactly when `lag_ms` is null or above `stale_after` (60 s); an idle region is fresh. | `docs/api.md#freshness`, `docs/guarantees.md#promises` |
| RD-10 | No result is partial: an unavailable shard gives 503 after 3 s (5 s at an only replica), a timeout 504. | `docs/search.md#replica-choice-and-overload` |
| RD-11 | A stalled node is avoided within milliseconds and a call is hedged after 50 ms; hedges and retries add at most 5% of calls. | `docs/search.md#replica-choice-and-overload` |
| RD-12 | Under search overload the excess gets 429 after 200 ms, the rest is answered, and replication keeps its CPU. | `docs/search.md#replica-choice-and-overload`, `CHANGELOG.md#changed` |
| RD-13 | Creating or deleting an index returns once that is visible in the region, or with `shards_acknowledged` or `acknowledged` false after `timeout`. | `docs/api.md#endpoints` |

## RB: rebuild, preview and rollback
| id | promise | source |
| --- | --- | --- |
| RB-01 | A rebuild changes shards, replicas, mappings, analyzers or sort under load; it keeps omitted settings and mappings, and `null` restores a default. | `docs/rebuilds.md`, `docs/search.md#index-settings` |
| RB-02 | One complete generation answers each read; its number starts at 1 and never decreases in a region, also at a rollback. | `docs/guarantees.md#promises` |
| RB-03 | A start gets 202 with the generation, or 409 while a reachable region is on the previous rebuild; interrupting the command does not stop it. | `API.md#rebuilds`, `docs/rebuilds.md` |
| RB-04 | `GET _rebuild` gives each region's state, progress and `eta_ms`; the top state is `active` once every region's is. | `API.md#rebuilds` |
| RB-05 | With `cutover: manual` a region switches only once released and ready; it stays pending through an outage and a later failed or aborted rebuild. | `API.md#rebuilds`, `docs/rebuilds.md#a-canary-with-rollback` |
| RB-06 | An abort leaves the old generation serving, and gets 409 while a region serves the new one. | `docs/rebuilds.md`, `API.md#rebuilds` |
| RB-07 | A stored document that the new mapping rejects fails the rebuild and is named; a live write that either mapping rejects gets 400. | `docs/rebuilds.md#states` |
| RB-08 | Dropping, retyping or unindexing a field, or removing a `copy_to` into it, gets 400 unless `confirm_field_changes` names it. | `docs/rebuilds.md#dropping-or-retyping-a-field` |
| RB-09 | A dry run lists the field changes and every document that would not fit, by cursor; the command then exits with 1. | `docs/rebuilds.md#a-canary-with-rollback` |
| RB-10 | A preview is exact at its watermark and marked `preview`; an absent generation gets 404, an incomplete or lagging one 503. | `docs/rebuilds.md#a-canary-with-rollback` |
| RB-11 | A rollback returns each region in one step to the previous layout with all writes, under the next number; 409 once no region has it. | `docs/rebuilds.md#a-canary-with-rollback` |
| RB-12 | The previous generation stays current for `keep_previous`, or until the last manual switch; a rollback then takes seconds, also under search overload. | `docs/rebuilds.md#a-canary-with-rollback`, `docs/rebuilds.md#sources` |
| RB-13 | A rollback of one region leaves the others' layouts, renumbers 1 and 2 to 3 and 4, and allows another switch; 409 if not switched or not kept, 503 if unreachable or behind. | `docs/rebuilds.md#a-canary-with-rollback` |
| RB-14 | `source: local` causes no WAN traffic; `source: home` sends one copy per region. | `docs/rebuilds.md#sources` |
| RB-15 | A backfill takes what the live stream leaves and at least a tenth of the link within about 15 s; `backfill.max_rate` caps it at run time. | `docs/channel.md#backfill-pacing` |
| RB-16 | Rebuild work pauses while searches queue for 10 ms, and otherwise keeps at least an eighth of the cores. | `docs/architecture.md#invariants` |
| RB-17 | After the loss of the indexing replica, another continues from a commit about a minute old at most; a restarted node resumes from its last commit within 60 s. | `docs/rebuilds.md#sources`, `docs/rebuilds.md#what-it-needs` |
| RB-18 | A down replica delays `ready` by 10 s and a lagging minority by 60 s; a region that is cut off delays no other. | `docs/rebuilds.md#states` |
| RB-19 | `PUT _mapping` adds fields by a rebuild that indexes existing documents; 409 during a rebuild or while a generation is kept. | `docs/api.md#endpoints` |
| RB-20 | The old generation is deleted at cutover unless kept; `DELETE _rebuild/_previous` or the next rebuild deletes a kept one. | `docs/rebuilds.md` |

## FT: faults, outages and catch-up
| id | promise | source |
| --- | --- | --- |
| FT-01 | A fault never causes a wrong answer, only 503 or 412; survived faults keep all promises, also during a rebuild or catch-up, with no operator. | `docs/guarantees.md` |
| FT-02 | Killing or pausing one node of a group for any time fails only requests to its own gateway. | `docs/guarantees.md#faults-that-are-survived` |
| FT-03 | A new leader leads about 100 ms after the 400 ms election timeout (up to 2.5 times that if the old one answers heartbeats). | `docs/log-nodes.md#what-happens-when`, `docs/configuration.md#the-home-log` |
| FT-04 | A node with an empty or old disk, also on an earlier machine, catches up before it votes or answers, and never starts a second history. | `docs/guarantees.md#faults-that-are-survived`, `docs/log-nodes.md` |
| FT-05 | A node with a corrupt file or torn write (Raft log, store, channel, Lucene) names the file and recovers from its peers. | `docs/guarantees.md#faults-that-are-survived` |
| FT-06 | A search that reads a corrupt Lucene block is answered by another replica. | `docs/outages.md#corrupt-lucene-files` |
| FT-07 | A node that cannot write its disk counts as dead, and resumes by itself once it can. | `docs/guarantees.md#faults-that-are-survived`, `docs/channel.md#retention-and-faults` |
| FT-08 | Under 10% and 1 GB free, a node pauses, then deletes, generations that do not serve, and restores them when space returns. | `docs/outages.md#a-replica-is-lost` |
| FT-09 | Reordered, duplicated or dropped channel messages cost only lag. | `docs/guarantees.md#faults-that-are-survived` |
| FT-10 | If a link is cut one way or both, or flaps, the region's stream, writes and backfills pass through another region. | `docs/guarantees.md#faults-that-are-survived`, `docs/channel.md#who-feeds-whom` |
| FT-11 | A subscriber changes its source when that dies, pauses or lags; relays return to the preferred source. | `docs/channel.md#who-feeds-whom` |
| FT-12 | A write burst or a link slower than the writes does not make a region `unreachable`. | `docs/channel.md#retention-and-faults`, `CHANGELOG.md#fixed` |
| FT-13 | A region cut off for any time keeps answering; within retention (10 GB, 6 h) it replays with a steadily rising watermark. | `docs/outages.md#a-region-is-cut-off` |
| FT-14 | Past retention it fetches each changed document and tombstone once, while the old read point serves, also across restarts. | `docs/outages.md#a-region-is-cut-off` |
| FT-15 | A second outage keeps a backfill's progress; a region that missed a rebuild catches up, then builds the newest generation. | `docs/outages.md#a-region-is-cut-off` |
| FT-16 | A region whose nodes are all killed or lose power, also home or while cut off, resumes at or after its last watermark. | `docs/guarantees.md#faults-that-are-survived`, `docs/architecture.md#invariants` |
| FT-17 | If all processes of a group are killed and a majority returns without a reboot, service resumes. | `docs/log-nodes.md#the-witness` |
| FT-18 | If a log node restarts while another is dead, writes continue with five nodes, and resume after 1 s with three. | `docs/log-nodes.md#what-happens-when` |
| FT-19 | Saved writes survive a power loss of all log nodes, and old, empty or corrupt disks on fewer than half. | `docs/guarantees.md#faults-that-are-survived`, `docs/log-nodes.md` |
| FT-20 | Without a log majority, regions answer and turn stale; each listed stop of service ends when its condition ends. | `docs/guarantees.md#what-stops-service` |
| FT-21 | Losing every copy of a shard gives 503 only for that index in that region; the shard is restored from home, and other indexes stay current. | `docs/guarantees.md#what-stops-service`, `docs/outages.md#a-replica-is-lost` |
| FT-22 | Different wall clocks have no effect on any promise. | `docs/guarantees.md#faults-that-are-survived` |

## SE: search and mappings
| id | promise | source |
| --- | --- | --- |
| SE-01 | Every listed query and parameter gives the status, hits and body of OpenSearch 3.5, scores within 1e-5 on one shard without deletes, except for listed differences. | `docs/search.md#queries`, `docs/compatibility.md` |
| SE-02 | Every listed field type, mapping parameter, date format and analysis component behaves as in OpenSearch 3.5; a lossy date pattern gets 400. | `docs/search.md#field-types`, `docs/search.md#analysis` |
| SE-03 | An unmapped field stays in `_source`; a search on it gets 400, or treats it as absent under `dynamic: false` or `strict`; `strict` rejects the write. | `docs/search.md#unmapped-fields` |
| SE-04 | The mapping's `_source` filter applies to every response, `ignore_mapping` returns everything, and filters keep the notation of numbers. | `docs/search.md#field-types`, `CHANGELOG.md#fixed` |
| SE-05 | Ties break by the index sort and `_seq_no`, so every replica returns the same order. | `docs/search.md#hits` |
| SE-06 | At one watermark all replicas give equal scores, and pages by score neither repeat nor omit a hit. | `docs/search.md#hits` |
| SE-07 | A search stops within 100 ms of CPU time after its timeout or its client's disconnection. | `docs/search.md#hits` |
| SE-08 | `collapse`, `suggest`, `highlight`, `min_score`, `docvalue_fields`, `stored_fields`, `_explain` and `_analyze` match OpenSearch, at one watermark. | `docs/search.md#options-for-a-page-of-results`, `docs/architecture.md#a-read` |
| SE-09 | Every listed aggregation has exact counts across shards, or fails with `too_many_buckets_exception`; `post_filter` does not affect it. | `docs/search.md#aggregations`, `docs/compatibility.md` |
| SE-10 | A `range` bucket holds what the `range` query matches; `cardinality` is exact to its threshold or 4,095, then has a standard error of at most 1.6%. | `docs/search.md#aggregations` |
| SE-11 | A seeded `random_score` is equal in every region. | `docs/search.md#queries` |
| SE-12 | The search, response and aggregation caches never change an answer, also under writes; a time-dependent request is always executed. | `docs/search.md#search-cache` |
| SE-13 | A point in time reads one watermark through any gateway of its region, survives the loss of a gateway or some replicas, and is labelled stale once the region advances. | `docs/search.md#point-in-time` |
| SE-14 | It gets 404 after expiry, cutover, rollback or a restart of all replicas of a shard, and 503 while they are all down. | `docs/search.md#point-in-time` |
| SE-15 | A scroll reads one watermark and one `now`; an earlier `_scroll_id` returns its page again. | `docs/search.md#point-in-time` |
| SE-16 | `_delete_by_query` deletes the matches at the watermark, except documents changed since. | `docs/api.md#endpoints` |
| SE-17 | A segment with 64 MB of sources or more compresses them, to about 37% for listings. | `docs/search.md#index-settings` |

## CL: clients, aliases, migration and load
| id | promise | source |
| --- | --- | --- |
| CL-01 | opensearch-java 3.10.0, the Node client 3.10.0 with `helpers.bulk` and the high-level client 2.19.3 work unchanged; the examples run, the first two also with TLS. | `docs/clients.md` |
| CL-02 | elasticdump 6.131.1 copies an index from OpenSearch and back. | `docs/migration.md#3-copy-the-documents` |
| CL-03 | OpenSearch's `GET /{index}` output creates the index, and a rebuild accepts Tidemark's own output unchanged. | `docs/migration.md#1-create-the-index`, `docs/compatibility.md` |
| CL-04 | The listed Searchkick 5, Magento 2.4 and Shopware 6 requests get OpenSearch's hits, scores and facets. | `docs/migration.md#searchkick-magento-and-shopware` |
| CL-05 | Every listed ignored parameter and setting is accepted and cannot change an answer. | `docs/migration.md#accepted-and-ignored` |
| CL-06 | Alias changes are atomic at a watermark; an alias names one index, which has at most 32. | `docs/api.md#endpoints` |
| CL-07 | Every endpoint takes `pretty` and `filter_path`; gzip and deflate bodies work; responses from 1 KiB honour gzip; pipelined responses keep their order. | `docs/api.md` |
| CL-08 | `load` detects NDJSON, JSON arrays, CSV, TSV and gzip, retries until 2 min pass without progress, and returns once the documents are searchable. | `docs/loading.md` |
| CL-09 | A rejected row is reported by line, affects no other and gives exit code 1; `--dry-run` writes nothing. | `docs/loading.md` |
| CL-10 | `load` proposes the tabulated types from 10,000 rows, stops before writing at ambiguous types, numbers or dates, and rejects a row that it would round. | `docs/loading.md#mappings` |
| CL-11 | Of rows with one id and version the last wins; a stored version above 1 is replaced only with a version field or `--overwrite`. | `docs/loading.md#ids-and-versions` |
| CL-12 | CSV encodings, delimiters, headers, totals, quotes, empty cells, numbers and dates are converted as tabulated. | `docs/loading.md#csv` |
| CL-13 | With Linux, Maven and any installed JDK 25, `bin/tidemark demo`, `bin/test` and the README's commands work as written. | `README.md` |
| CL-14 | `local up` needs no root, returns at `green`, stops all processes on failure and restarts with its data and ports; several clusters run at once. | `docs/local-cluster.md` |
| CL-15 | The `local` fault commands have their tabulated effect, keep `endpoints.json` current, and never signal a reused process id. | `docs/local-cluster.md#faults`, `API.md#command-line` |

## OP: operations
| id | promise | source |
| --- | --- | --- |
| OP-01 | A backup under writes holds all documents, tombstones, indexes and members at one `seq_no`, with every write saved before its start; a killed one leaves only `NAME.partial-ID`. | `docs/backup.md#back-up` |
| OP-02 | `restore` names any corrupt file, and refuses a running node or, without `--replace`, one with data. | `docs/backup.md#restore` |
| OP-03 | Restoring a majority of log nodes resumes writes 10^12 positions higher; a region with nothing later than the backup needs no re-seed. | `docs/backup.md#restore` |
| OP-04 | A region detects another history within 1 s and applies none of it: reads are stale, demands get 412, refreshes 504, and health is `yellow`. | `docs/backup.md#while-a-region-has-another-history` |
| OP-05 | `export` writes every document changed or deleted after the backup, and `load` applies the file. | `docs/backup.md#export-the-writes-after-a-backup` |
| OP-06 | A re-seed needs no restart and switches all indexes of a region in one step; 409 without a mismatch; an unreachable region switches on reconnection. | `docs/backup.md#re-seed` |
| OP-07 | Through a restore and re-seed no response mixes histories, and neither watermark (+10^12) nor generation (+100) decreases. | `docs/backup.md#what-becomes-of-the-promises` |
| OP-08 | The procedures for moving home, a lost majority of disks, dead relays and `--force-recovery` work as written. | `docs/log-layouts.md#restore-a-lost-home`, `docs/log-nodes.md#overrides`, `docs/membership.md` |
| OP-09 | `verify` compares every replica with home under writes, names up to 1,000 missing, stale or resurrected documents, and exits with 1 unless all are consistent or repaired. | `docs/verify.md` |
| OP-10 | `--repair` restores an inconsistent replica from a peer or home and verifies it again; a verification sends only checksums over the WAN. | `docs/verify.md#repair` |
| OP-11 | Nodes, running or dead, regions and replica counts change while the cluster serves, with no restart of other nodes. | `docs/membership.md` |
| OP-12 | A node is `safe_to_stop` only once its duties have moved; a drain survives a leader change and the failure of any one of the four relays. | `docs/membership.md#what-a-drain-does` |
| OP-13 | Each shard has `number_of_replicas + 1` copies on distinct nodes, in proportion to `weight`, within the limits on concurrent copies. | `docs/membership.md#shard-moves` |
| OP-14 | A new region answers 503 until its read point is complete; a removed one answers as stale. | `docs/membership.md#regions` |
| OP-15 | SIGTERM stops a node within 30 s, and a rolling restart fails no request if each index has a replica. | `docs/membership.md#stop-and-restart` |
| OP-16 | After 0.2.0, an upgrade by one release rolls in any order without a failed request, also during a rebuild. | `docs/deployment.md#upgrades`, `docs/formats.md#the-mixed-cluster` |
| OP-17 | 0.2.0 reads the data and backups of 0.1.0; their nodes refuse each other, and 0.1.0 refuses an upgraded directory. | `CHANGELOG.md#upgrading-from-010`, `docs/formats.md#the-stored-cluster` |
| OP-18 | A generation keeps its indexing version until a rebuild, so replicas of older and newer builds are equal. | `docs/formats.md#indexing-versions` |
| OP-19 | Every format has a version; an unknown one is refused with the versions named, and the file is neither converted nor deleted. | `docs/formats.md` |
| OP-20 | Health is `green` only with all nodes recovered, all serving replicas current and lag <= 3 s, and `red` if a shard cannot answer; `problems` says why; an unmet wait gets 408. | `docs/api.md#health` |
| OP-21 | `/_replication` gives each region's state, parent, watermark, lag and WAN bytes; without a leader for 2 s, only its own region. | `docs/api.md#replication` |
| OP-22 | Every listed metric, log message and `/_ui` panel exists with its stated meaning; `/metrics?node=` reaches any node or gives 503 after 5 s. | `docs/monitoring.md` |
| OP-23 | The deployment steps give a working secure cluster from the tarball and Java alone, in any start order. | `docs/deployment.md` |
| OP-24 | Channel and Raft logs stay within their retention settings; 20 million listings take 10 to 14 GB in the store. | `docs/channel.md#retention-and-faults`, `docs/log-nodes.md` |
| OP-25 | A node exits with 70 after an uncaught exception, and with 3 on heap exhaustion. | `docs/configuration.md#the-node-process` |

## SC: security
| id | promise | source |
| --- | --- | --- |
| SC-01 | Off loopback a node does not start without certificates, and no setting disables security. | `docs/security.md` |
| SC-02 | Nodes use mutual TLS 1.3, Raft included, and accept only the CA's certificate for the claimed node name. | `docs/security.md#certificates` |
| SC-03 | Every HTTP request needs TLS 1.2 or 1.3 and a key (Bearer or Basic); otherwise 401, a closed connection and no buffered body. | `docs/security.md#api-keys` |
| SC-04 | `read` cannot write, `write` cannot administer, and backup and `_analyze` need `admin`; a weaker role gets 403. | `docs/security.md#api-keys`, `docs/api.md`, `docs/backup.md` |
| SC-05 | An added or revoked key applies within about 2 s, on open connections too; a malformed or missing file keeps the previous keys. | `docs/security.md#api-keys` |
| SC-06 | Private keys and API keys have mode 0600, and gateways hold only SHA-256 hashes of keys. | `docs/security.md#files` |
| SC-07 | Logs and health warn 30 days before a certificate expires; an expired one gets no new connection; renewal and CA replacement work by rolling restarts. | `docs/security.md#certificates` |
| SC-08 | A cross-origin request gets 403, loopback mode refuses a foreign `Host`, and `/_ui` has a hash-based Content-Security-Policy. | `docs/security.md#browsers`, `docs/monitoring.md` |
| SC-09 | A connection without a complete authenticated header within 30 s is closed. | `docs/security.md#resource-limits` |
| SC-10 | Client text cannot forge a log line. | `docs/monitoring.md#logs` |

## LM: limits and refusals
| id | promise | source |
| --- | --- | --- |
| LM-01 | Any unsupported parameter, type or query gets a 400 that names it; nothing unlisted is ignored. | `API.md`, `docs/search.md` |
| LM-02 | A write to a missing index gets 404, a read of several indexes 400, and a body without a JSON content type 406. | `docs/compatibility.md#deliberate-differences`, `docs/api.md` |
| LM-03 | Above 1 MB per merged document, 512 bytes per id, 10,000 for `from + size`, 1,024 clauses or depth 50, a 400 names the limit; above 100 MB decompressed, 413. | `API.md#indexes`, `docs/api.md#connections-and-limits` |
| LM-04 | Beyond `http.memory_ratio` or 8,192 requests a gateway answers 429 or 413, and keeps an eighth of that memory for requests up to 64 KiB. | `docs/api.md#connections-and-limits` |
| LM-05 | Connections beyond 16,384 or idle for 10 min are closed; a body 30 s behind 64 kB/s gets 408. | `docs/api.md#connections-and-limits`, `docs/configuration.md` |
| LM-06 | Each fixed limit is accepted at its value and refused above it, among them 1,000 fields, 256 `_msearch` items, 10,000 `_mget` ids and 65,536 terms. | `docs/search.md#fixed-limits` |
| LM-07 | Above 2,000,000 tokens per document or synonym pairs, 16-fold character filter growth or 256 regex steps per character, the result is 400. | `docs/search.md#analysis` |
| LM-08 | A search holds at most 2,000,000 buckets per node, and returns at most 65,535 buckets and 50 MB. | `docs/search.md#aggregations` |
| LM-09 | A point in time has `keep_alive` <= 10 min and lasts at most 1 h; beyond 32 per node or 1/32 of the heap, opening gets 429. | `docs/search.md#point-in-time` |
| LM-10 | Every queue is bounded: neither a lagging subscriber, aggregations, `pretty` nor a long query text exhausts a heap. | `docs/architecture.md#backpressure`, `CHANGELOG.md#fixed` |
| LM-11 | A change is refused if it removes home, leaves under 3 log nodes, under 3 relays, no index node or no gateway, or exceeds 1,000 replicas per node. | `docs/membership.md` |
| LM-12 | A node refuses an unknown key, a malformed value, a changed address, a locked or foreign data directory, and peers of another `cluster_id`. | `docs/configuration.md`, `docs/membership.md#replace-a-node` |

## Where the documents are weaker than the brief
| narrows | caveat | source |
| --- | --- | --- |
| BR-01 | Saved writes are lost if half or more of the log disks are old, empty or corrupt, or after `--force-recovery` on an old disk. | `docs/guarantees.md#what-is-not-survived` |
| BR-01, 03, 04 | A restore loses later writes: versions decrease and repeat, and deleted documents reappear. `export` omits ids created and deleted after the backup. | `docs/backup.md#what-becomes-of-the-promises` |
| BR-01, 05 | Memory snapshots of a machine, and two processes under one node name, are outside the fault model. | `docs/log-nodes.md#the-fault-model` |
| BR-02, 11, 12 | Open defect: repeated faults during a rebuild at 30,000 writes/s gave 15 s of lag and 13 s without reads. | `docs/guarantees.md#faults-that-are-survived` |
| BR-02 | Open defect: a slow copy's backlog is unbounded, and becomes the region's lag if the current copy fails. | `docs/guarantees.md#faults-that-are-survived` |
| BR-02 | Lag exceeds 3 s if the leader fails during a follower's catch-up, a region starts under load (up to 2 min), a home gateway resumes from a pause (3.9 s), CPU or bandwidth is short, or `timer_scale` > 1. | `docs/guarantees.md#what-is-not-survived` |
| BR-02 | The lag of an impaired or recovering region grows although it is connected; catch-up has no time bound. | `docs/writes.md#flow-control`, `docs/guarantees.md#promises` |
| BR-02 | A saved document can be stored unindexed, so it is not searchable. | `docs/architecture.md#invariants`, `docs/monitoring.md#metrics`, `CHANGELOG.md` |
| BR-02, 09, 11 | Nothing above 20 million listings has run on a cluster; 96 index cores answer 45,000 simple or 12,000 mixed searches/s, against 200,000 in all regions. | `README.md#limits` |
| BR-03, 04 | `allow_recreate` revives deleted ids, with `always` by a delayed write; after a broken connection a write can be sequenced arbitrarily late. | `docs/writes.md` |
| BR-03, 05 | Open defect: the watermark can decrease if a relay returns to an earlier machine with its old disk, its only live peer missed the move, and home is unreachable. | `docs/guarantees.md#faults-that-are-survived` |
| BR-03, 05 | The watermark decreases if two voting relays return with old disks, or one is forced on an old disk. | `docs/guarantees.md#what-is-not-survived`, `docs/membership.md#relays-that-cannot-recover` |
| BR-03, 04 | After a restore, two lost relay disks and a restart of all index nodes, a region can follow the restored history without a re-seed. | `docs/guarantees.md#what-is-not-survived` |
| BR-03, 04, 05 | A point in time or scroll returns an older watermark, older versions and deleted documents. | `docs/search.md#point-in-time` |
| BR-03, 04 | Three cases of corruption in memory can affect an answer. | `docs/outages.md#corrupt-lucene-files` |
| BR-05, 06 | The Java client's response classes drop `_replication`. | `docs/clients.md#reading-your-own-write` |
| BR-06 | A region gives 503, not a stale answer, with two voting relays down, with one dead and one rebooted while cut off, or with every copy of a shard down, lost or on a full disk. | `docs/guarantees.md#what-stops-service` |
| BR-06 | An index with a shard more than 40 ticks behind the read point gives 503, not a stale answer. | `docs/architecture.md#a-write` |
| BR-08 | A preview is exempt from generation order; a cutover need not wait for every replica, and a shard lost at cutover fails its reads. | `docs/rebuilds.md`, `docs/architecture.md#invariants` |
| BR-12 | A lasting search overload or a nearly full disk pauses a rebuild indefinitely; one unfit document fails it; writes must fit both mappings; a cutover ends all scrolls. | `docs/architecture.md#threads`, `docs/outages.md`, `docs/rebuilds.md`, `docs/search.md#point-in-time` |
| BR-12 | Writes stop with one of three log nodes dead and another rebooted; one saturated region throttles all writers; moving home is manual. | `docs/guarantees.md#what-stops-service`, `docs/backup.md` |

## Where the documents of 0.2.0 contradicted each other
| one statement | the other |
| --- | --- |
| A result with `_seq_no` is saved (`docs/guarantees.md`, `API.md`). | A `noop` under `skip_writes_to_deleted` has a `_seq_no`, and "nothing is saved" (`docs/writes.md`). |
| `_version` strictly increases (`API.md#writes`). | `external_gte` and a repeated `load` replace a document at an equal version (`docs/writes.md`, `docs/loading.md#ids-and-versions`). |
| Only `allow_recreate: true`, with a create or a higher version, restarts an id (`API.md#writes`). | `always` also admits a plain index or upsert (`docs/writes.md`). |
| Watermark and generation never decrease, with no exception (`API.md#reads`; for the watermark also `README.md`, `docs/api.md#freshness`). | Points in time, previews and old relay disks are exceptions (`docs/guarantees.md`). |
| A met demand is served, stale or not (`API.md#reads`). | Under a history mismatch `min_watermark` gets 412 (`docs/backup.md`). |
| `number_of_replicas` is the same in each region; an abort gets 409 once a region has switched (`API.md`). | `index.replicas_by_region` overrides it; an abort works again after a regional rollback (`docs/configuration.md`, `docs/rebuilds.md`). |
| A pause of one node keeps all promises (`docs/guarantees.md#faults-that-are-survived`). | A home gateway that resumes from a pause breaks the 3 s (`docs/guarantees.md#what-is-not-survived`). |
| No write fails when a leader is killed (`docs/guarantees.md`). | The outcome is unknown if the next leader lacks the receipt (`docs/writes.md`). |
| A power loss costs the same as a kill (`docs/guarantees.md`). | A reboot loses the witness, so a majority no longer suffices (`docs/log-nodes.md#the-witness`). |
| Writes beyond what a live region can apply wait, then get 429 (`docs/guarantees.md#what-stops-service`). | With an impaired region steady writers continue, and its lag grows (`docs/writes.md#flow-control`). |
| Every read is the exact state, and replicas of all builds are equal (`docs/guarantees.md`, `docs/formats.md#indexing-versions`). | New replicas store an existing document above the token limit unindexed (`CHANGELOG.md#indexes-that-need-a-rebuild`). |
| No case of `docs/outages.md` needs an operator. | A rebuild that does not fit needs space or an abort (same page); a dead node keeps its replicas until drained (`docs/membership.md#shard-moves`). |
| Different wall clocks cost nothing (`docs/guarantees.md`). | A wrong clock breaks TLS between nodes (`docs/deployment.md#if-it-does-not-start`). |
| One case of memory corruption is not survived (`docs/guarantees.md`). | There are three, and a merge can make one permanent (`docs/outages.md#corrupt-lucene-files`). |
| A build writes the highest version that it reads (`docs/formats.md`). | One release learns to read a version, and only the next writes it (`docs/formats.md#between-nodes`). |
| `source: local` has no WAN traffic (`docs/rebuilds.md#sources`). | The same row fetches unavailable ranges from home. |
| A region is `yellow` while a copy is fetched (`docs/membership.md#shard-moves`). | It can be `green` before the copies exist (`docs/membership.md#grow-a-region`). |
| Nested documents are unsupported, and anything unsupported gets 400 (`README.md#limits`). | `nested`, `store` and `dynamic: true` are accepted without their effect (`docs/search.md#field-types`). |
| Ignored settings cannot change an answer (`docs/migration.md#accepted-and-ignored`). | The list includes `max_result_window` and `mapping.*.limit`, which decide between 200 and 400 in OpenSearch. |
