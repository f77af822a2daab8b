# Bugs

Every bug found in 0.2.0 (`67681933`) or since, by independent model testers or in the project's own records. A number links to the
bug's entry: how it showed, its cause, the fix and its cost. A bug is `fixed` only if all of it is.

- **Class:** *loss* of confirmed data, *wrong* answer, *leak*, *crash*, *stall*, or another broken *promise*.
- **Scripts** are in [`rig/scripts/repro`](../../docs/reproductions.md). Their runner reads these tables, and expects the scripts of an `open` bug to fail.
  A † marks a race or a thin timing margin, where one pass proves nothing.
- Scripts and entries cite [promises](promises.md) by id, such as BR-02.

## Lost data, wrong answers and leaks

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| 1 | open | loss | After one failed fsync, a follower acknowledges writes behind a hole in its log. A power loss and one empty disk then lose 200 of 200. | `library_failed_sync_loses_saved_writes` |
| 108 | open | loss | A transient read error at the start makes nodes delete their intact Raft segment: 200 of 200 writes are lost. | `raftsync_read_error_deletes_segment` |
| 109 | open | loss | After a truncation, a former leader acknowledges entries before it has synced them. The window is narrow. | `raftsync_truncated_follower_skips_sync` † |
| 2 | open | loss | After a cut of 2.5 s, a late `DELETE /index` deletes the recreated index. Late settings revive deleted ids; a late cutover releases the next rebuild. | `partition_late_index_delete_loses_writes` `recheck_late_catalog_change` |
| 3 | open | wrong | `_refresh` shows a timed-out write as absent, and it then appears. | `logfaults_refresh_misses_timed_out_write` † |
| 4 | open | wrong | A deposed leader answers dry runs from its old store. | `partition_dry_run_reads_deposed_leader` |
| 5 | open | wrong | A node is `safe_to_stop` while it serves the only copy. | `partition_drain_safe_to_stop_too_early` |
| 6 | open | wrong | A relay returns to an earlier machine: the watermark falls, and a deleted document is back. | `history_known14_watermark_decreases` |
| 7 | open | wrong | `refresh` and index creation report success while a shard cannot be searched. | `history_refresh_succeeds_without_searchable_shard` |
| 8 | open | loss | `_delete_by_query` matches 10,000 documents and deletes all 40,000, with no fault. `now` also advances between its pages. | `search_delete_by_query_deletes_non_matches` `recheck_known_s4_now_advances` |
| 9 | open | wrong | A scroll or `search_after` by a date or long returns 150 of 1,000 documents once they are flushed. | `search_paging_omits_missing_values` |
| 10 | open | wrong | The aggregation cache keeps counting a deleted document. | `search_aggregation_cache_counts_deleted` |
| 11 | open | wrong | Under `min_score`, a deleted document makes the search fail with 400. | `search_min_score_fails_on_deleted` |
| 12 | open | wrong | Replicas score differently at one watermark, so a page repeats a hit. | `search_scores_change_at_one_watermark` |
| 13 | open | wrong | `date_range` misreads numeric bounds. Five smaller differences from OpenSearch. | `search_date_range_numeric_bounds` |
| 14 | open | wrong | A scroll ignores the freshness headers. | `region_scroll_ignores_freshness_headers` |
| 15 | open | wrong | Paging by a float omits hits or loops at one value, which is rounded twice. | `recheck_float_sort_paging` |
| 16 | open | wrong | Four mapping changes empty a field unconfirmed, so `must_not` returns banned listings. | `rebuild_unconfirmed_field_changes` |
| 17 | open | wrong | After the upgrade, a saved document is unindexed on one replica only. Hits differ at one watermark, while health is green and `verify` clean. | `recheck_known_s9_document_unindexed` |
| 18 | open | leak | `PUT _mapping` deletes `_source.excludes`. The script's second line is bug 103. | `rebuild_put_mapping` |
| 19 | open | leak | A `read` key gets excluded fields with `ignore_mapping`. | `security_read_key_sees_excluded_fields` |
| 20 | open | leak | A key deletes a document 45 s after its revocation. | `upgrade_revoked_key_open_request` |
| 21 | open | loss | After a lost majority, `export` and `load` revive deleted documents or delete saved ones, with exit code 0. | `operator_export_after_lost_majority` |
| 22 | open | loss | An alias, a recreated index or a changed setting after the backup loses writes and deletes. | `operator_export_after_index_change` |
| 23 | open | loss | `export` succeeds with 0 of 100 rows from a region that follows the restored home. | `operator_export_from_restored_region` |
| 24 | open | loss | One truncated emoji, or 100 large documents, fail the whole export. Number literals change. | `operator_export_fails_on_saved_documents` |
| 25 | open | wrong | A re-seed gives a canary's layout to every region, with no rollback. | `operator_reseed_promotes_canary` |
| 26 | open | wrong | By reading: `export` omits the tombstone of an id created after the backup; a late load outranks newer writes; a region can follow a restored history, or meet `min_watermark` with the old one. | none |
| 27 | open | wrong | A valid CSV is split at the wrong character, and every row is saved garbled. | `clients_load_wrong_delimiter` |
| 28 | open | loss | A bulk that `load` has repeated arrives late, and turns `sold` back to `available`. | `clients_load_late_bulk_overwrites` |
| 29 | open | loss | The documented elasticdump copy drops thousands of documents after a link cut. | `clients_elasticdump_outage_drops_documents` † |
| 30 | open | loss | The guide's steps lose a listing, revive one and round longs. Copies in both directions drop excluded fields. | `clients_migration_steps` |
| 31 | open | wrong | Postal codes, time slots, order numbers and large integers are changed. | `clients_load_alters_values` |
| 32 | open | wrong | `--date-order mdy` is ignored, a time is dropped, the id `1.0` is not `1`, and the header `No.` is refused. | `recheck_load_date_order_and_headers` |
| 33 | open | loss | By default `load` replaces a document that was just created through the API. Seen once. | none |
| 34 | open | wrong | `$10` and `€10` both become 10, and `50¢` becomes 50. Seen once. | none |

## A request, document or definition crashes or hangs nodes

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| 35 | open | crash | One write halts two of three log nodes: a stack overflow, or an oversized receipt. | `homelog_one_write_halts_every_leader` |
| 36 | open | stall | One document under 1 MB, with an ordinary analyzer, stops all writes to all indexes. | `stress_slow_analysis_stops_writes` |
| 37 | open | crash | A saved document halts the nodes that index it, again at every restart. | `stress_saved_document_crash_loop` |
| 38 | open | crash | Every rebuild leaves its analyzers on every heap, until the nodes exit together. | `rebuild_schema_cache_exhausts_heap` |
| 39 | open | stall | Resharding an index with 1.7 MB of synonyms stalls the region for a minute, and can exhaust a heap. | `rebuild_large_definition_stalls_region` |
| 40 | open | crash | Stacked shingles or long field paths exhaust the heap of leaders or a gateway. | `stress_definition_ends_process` |
| 41 | open | stall | Under a raised `limits.max_id_bytes`, one saved id fails every replica of its shard. | `upgrade_long_id_stalls_index` |
| 42 | open | stall | A point in time that expires after a cutover deadlocks the node; the region stood for 315 s. The script hit it in 1 of 5 runs. Why the two healthy nodes did not go on is not diagnosed. | `partition_point_in_time_deadlocks_node` † |
| 43 | open | stall | After a burst of large reads, half get no response: the transport drops replies, and the gateway ignores `timeout`. | `clients_large_reads_hang` |
| 44 | open | crash | One bulk of 3 MB with failing items exhausts the gateway's heap. | `clients_bulk_errors_exhaust_heap` |
| 45 | open | crash | Large bulks and pages during a rebuild exhaust a heap of 1 GB. | `stress_known_s7_heap_overcommit` |
| 46 | open | crash | Four `_msearch` requests of 4.6 kB exhaust it too. | `stress_msearch_exhausts_heap` |
| 47 | open | crash | One search ends two of three nodes, in three ways. | `stress_one_search_exhausts_heap` |
| 48 | open | stall | Nested `minimum_should_match` costs 3^depth; eight searches stop the region's reads. | `stress_nested_minimum_should_match` |
| 49 | open | stall | One saved document makes every search with a `_source` filter do the same. | `stress_source_filter_ignores_timeout` |
| 50 | open | stall | Regular expressions in one `_msearch` block a gateway's event loop. | `stress_regex_blocks_gateway` |
| 51 | open | crash | Under a raised `limits.max_result_window`, one search of one document ends the nodes. | `upgrade_large_result_window` |
| 52 | open | stall | Highlights and distance sorts run over 20 s under `timeout: 1s`. | `stress_search_ignores_timeout` |
| 53 | open | stall | The wait for a fetch permit ignores the timeout. | `stress_known_s6_permit_wait` |
| 54 | open | promise | A slow `top_hits` or `inner_hits` search gets 503 under any writes. | `search_slow_top_hits_fails_under_writes` |
| 55 | open | promise | `collapse` refuses a page of 24 small hits with 413. | `search_collapse_exceeds_limits` |
| 56 | open | promise | The only scroll of a cluster is closed under 2,000 writes/s. | `clients_scroll_closed_by_writes` |

## Home stops or fails writes after an ordinary fault

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| 57 | open | stall | Five seconds without access to the log directories destroy the Raft group for good. | `library_inaccessible_disk_discards_log` |
| 58 | open | stall | One flipped bit spreads through a checkpoint, and writes stop. | `homelog_checkpoint_copies_corruption` |
| 59 | open | stall | After full disks, two healthy nodes of three elect no leader. | `logfaults_uncommitted_tail_blocks_election` |
| 60 | open | stall | On XFS, or without inodes, no leader is elected once the space is back. | `library_full_disks_leave_no_leader` |
| 61 | open | stall | Three of five nodes with intact disks and witnesses elect no leader. | `homelog_five_nodes_majority_elects_no_leader` |
| 62 | open | crash | A briefly full disk deadlocks the leader, which exits 60 s later. | `logfaults_full_disk_deadlocks_leader` † |
| 63 | open | stall | A node whose store takes over half its disk never rejoins. | `library_checkpoint_needs_double_space` |
| 110 | open | stall | A store with one unreadable sector is reopened for ever, and never restored. | `raftsync_bad_sector_never_heals` |
| 111 | open | stall | A follower that restarts with 600 ms syncs never catches up. | `raftsync_slow_sync_stays_probing` |
| 64 | open | stall | A leader whose disk hangs stops all writes. | `history_leader_disk_hang_stops_writes` |
| 65 | open | stall | So does one that only its followers reach. | `partition_unreachable_leader_keeps_leading` |
| 66 | open | stall | Writes stay stopped for 50 s after a cut of the Raft port has ended. | `partition_raft_port_outage_outlasts_cut` |
| 67 | open | promise | The leader fails while a follower catches up: a saved write stays invisible for 6 to 12 s. | `history_known04_leader_fails_during_catch_up` |
| 68 | open | stall | Writes routed through another region hang for 30 s at a change of leader, and fail. | `history_routed_writes_fail_at_leader_change` |
| 69 | open | stall | A gateway that is cut only from the leader cannot write, and is green. Health shows one relay's view. | `partition_gateway_view` |
| 70 | open | promise | When the leader's store fails, writes get 503 and are not resent. | `logfaults_store_failure_fails_writes` † |
| 71 | open | promise | A single remote write waits 4.6 s behind other clients' bulks. | `history_single_write_waits_behind_remote_bulk` |
| 72 | open | promise | In a cut-off region, every write waits 3 s for its 503. | `history_cut_off_write_not_refused_at_once` |

## A region stops answering, or passes 3 s

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| 73 | open | stall | A restart or a 2 s pause during a catch-up, or one relay's partial view, leaves an index at 503 with every node up. | `history_read_point_skips_backfilling_index` `region_restart_abandons_old_point` `partition_one_relay_advances_past_replicas` |
| 74 | open | stall | With only one current relay, every read gets 503. This failed fault runs 11 and 12. | `history_known01_one_current_relay` |
| 75 | open | stall | After the loss of the current copy, a slow one answers nothing. Its backlog has no bound. | `history_known15_slow_second_copy` |
| 76 | open | stall | Two of three nodes restart during a catch-up, and the region answers nothing. | `history_relay_restart_during_catch_up_stops_reads` |
| 77 | open | stall | Copies on full disks answer 503, although their last state is intact. | `history_known11_full_disks_stop_reads` |
| 78 | open | promise | Creating an index, or a change of leader, turns flow control off: 20 s of lag. | `history_new_index_disables_flow_control` `history_leader_change_disables_flow_control` |
| 79 | open | stall | Shards move to the only current relay and starve its peers. This failed fault runs 1, 11 and 12. | `history_known02_shards_starve_relay_peers` † |
| 80 | open | stall | A region stands while its source relay reaches only a minority log node. | `partition_region_follows_minority_log_node` |
| 81 | open | stall | A bulk of 3 MB stops replication over a slow link. A dip below the write rate costs far more lag than it should. | `region_large_frame_stalls_slow_link` |
| 82 | open | promise | The burst after a gateway's pause takes 3.4 to 3.9 s. | `history_known08_burst_after_gateway_pause` † |
| 83 | open | promise | Two relays pull the WAN copy after a leader's death; run 12's 3.7 to 4.0 s are not diagnosed. | none |
| 84 | open | promise | A leader that lacks CPU, an impaired region or cold nodes exceed 3 s, and writers are not held back. | none |
| 85 | open | stall | One hung disk stops the whole region's catch-up. | `region_hung_disk_stalls_catch_up` |
| 86 | open | stall | An index node that accepts no connections stalls rebuilds and other indexes. | `partition_index_node_without_inbound_connections` |
| 87 | open | stall | A rebuild does not end under a lasting search load, and searches fail meanwhile. | none |
| 88 | open | stall | Prefetched commits fill the disk, and the copy is deleted and repeated. A merge that never fits waits for ever. | none |
| 89 | open | promise | Health is green with a relay's disk full, so a rolling restart stops all reads. | `region_green_with_full_relay_disk` |
| 90 | open | crash | A corrupt `segments_N` ends the node at every start. | `region_corrupt_segment_info_crash_loop` |
| 91 | open | crash | So does one flipped bit in `node.owner`. | `region_corrupt_owner_file_blocks_start` |
| 92 | open | crash | A pause during the warm-up halts the node. | `upgrade_pause_during_warm_up` |
| 93 | open | promise | Health is yellow while a shard cannot answer. | `region_health_yellow_with_unreadable_shard` |
| 94 | open | promise | Health is red while an only copy moves and answers. | `operator_health_red_during_move` |
| 95 | open | promise | Health is red under two accepted settings. A weight exceeds `limits.max_replicas_per_node`. | `upgrade_replica_limit_and_health` `upgrade_zero_tick_interval_health` |

## Documented procedures and clients fail

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| 96 | open | crash | The documented install command leaves two releases on the class path at an upgrade. | `upgrade_tarball_mixes_releases` |
| 97 | open | stall | A restored home elects no leader if a log node was replaced after the backup. | `operator_restore_after_node_replacement` |
| 98 | open | stall | Two dead relays cannot be replaced once home has had an election. | `operator_dead_relays_after_election` |
| 99 | open | stall | A region never reconnects if home's nodes were replaced while it was cut off. | `operator_region_loses_replaced_home` |
| 100 | open | promise | A removed region deletes its replicas and answers 503. | `operator_removed_region_unavailable` |
| 101 | open | promise | A canary that began under 0.1.0 has no way back after the upgrade. | `upgrade_canary_cannot_roll_back` |
| 102 | open | stall | `init` accepts host names with an underscore, which Raft cannot dial. | `upgrade_underscore_host_no_leader` |
| 103 | open | promise | One cut-off region makes an acknowledged new field unwritable everywhere. | `rebuild_put_mapping` |
| 104 | open | promise | The high-level client's upsert, `deleteByQuery`, `putMapping` and `createPit` get 400. | `clients_high_level_client_refused` |
| 105 | open | promise | `load` ends at one skipped id, and at once if its gateway is restarting. | `clients_load_stops_early` |
| 106 | open | promise | Eight small ones; in one, a pipelined get overtakes its `_refresh` †. | `clients_small_api_differences` |
| 107 | open | promise | A rebuild refuses null sort settings. | `history_rebuild_refuses_null_sort` |
