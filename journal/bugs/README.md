# Bugs

Every bug found in 0.2.0 (`67681933`) or since, by independent model testers or in the project's own records. A number links to the
bug's entry: how it showed, its cause, the fix and its cost. A bug is `fixed` only if all of it is.

- **Class:** *loss* of confirmed data, *wrong* answer, *leak*, *crash*, *stall*, or another broken *promise*.
- **Scripts** are in [`rig/scripts/repro`](../../docs/reproductions.md). Their runner reads these tables, and expects the scripts of an `open` bug to fail,
  except those of its fixed part.
  A † marks a race or a thin timing margin, where one pass proves nothing.
- Scripts and entries cite [promises](promises.md) by id, such as BR-02.

## Lost data, wrong answers and leaks

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [1](001-failed-sync-leaves-hole.md) | fixed | loss | After one failed fsync, a follower acknowledges writes behind a hole in its log. A power loss and one empty disk then lose 200 of 200. | `library_failed_sync_loses_saved_writes` |
| [108](108-read-error-deletes-segment.md) | fixed | loss | A transient read error at the start makes nodes delete their intact Raft segment: 200 of 200 writes are lost. | `raftsync_read_error_deletes_segment` |
| [109](109-truncated-follower-skips-sync.md) | fixed | loss | After a truncation, a former leader acknowledges entries before it has synced them. The window is narrow. | `raftsync_truncated_follower_skips_sync` † |
| [2](002-late-catalog-change.md) | fixed | loss | After a cut of 2.5 s, a late `DELETE /index` deletes the recreated index. Late settings revive deleted ids; a late cutover releases the next rebuild. | `partition_late_index_delete_loses_writes` `recheck_late_catalog_change` `rebuild_put_mapping_gaps` |
| [3](003-refresh-misses-timed-out-write.md) | fixed | wrong | `_refresh` shows a timed-out write as absent, and it then appears. | `logfaults_refresh_misses_timed_out_write` † |
| [4](004-dry-run-on-deposed-leader.md) | fixed | wrong | A deposed leader answers dry runs from its old store. | `partition_dry_run_reads_deposed_leader` |
| [5](005-safe-to-stop-too-early.md) | fixed | wrong | A node is `safe_to_stop` while it serves the only copy. | `partition_drain_safe_to_stop_too_early` |
| [6](006-watermark-falls-after-a-move.md) | open | wrong | A relay returns to an earlier machine: the watermark falls, and a deleted document is back. Remaining: in the model, three successive disk losses among partitioned relays reuse an incarnation number (`read_point RESTARTS=3 ONE_GATEWAY`). | none; fixed part: `history_known14_watermark_decreases` |
| [7](007-refresh-without-searchable-shard.md) | fixed | wrong | `refresh` and index creation report success while a shard cannot be searched. | `history_refresh_succeeds_without_searchable_shard` |
| [8](008-delete-by-query-deletes-non-matches.md) | fixed | loss | `_delete_by_query` matches 10,000 documents and deletes all 40,000, with no fault. `now` also advances between its pages. | `search_delete_by_query_deletes_non_matches` `recheck_known_s4_now_advances` |
| [9](009-paging-omits-missing-values.md) | fixed | wrong | A scroll or `search_after` by a date or long returns 150 of 1,000 documents once they are flushed. | `search_paging_omits_missing_values` |
| [10](010-aggregation-cache-counts-deleted.md) | fixed | wrong | The aggregation cache keeps counting a deleted document. | `search_aggregation_cache_counts_deleted` |
| [11](011-min-score-fails-on-deleted.md) | fixed | wrong | Under `min_score`, a deleted document makes the search fail with 400. | `search_min_score_fails_on_deleted` |
| [12](012-replicas-score-differently.md) | fixed | wrong | Replicas score differently at one watermark, so a page repeats a hit. | `search_scores_change_at_one_watermark` |
| [13](013-date-range-numeric-bounds.md) | fixed | wrong | `date_range` misreads numeric bounds. Five smaller differences from OpenSearch. | `search_date_range_numeric_bounds` |
| [14](014-scroll-ignores-freshness.md) | fixed | wrong | A scroll ignores the freshness headers. | `region_scroll_ignores_freshness_headers` |
| [15](015-float-paging-rounds-twice.md) | fixed | wrong | Paging by a float omits hits or loops at one value, which is rounded twice. | `recheck_float_sort_paging` |
| [16](016-unconfirmed-field-changes.md) | open | wrong | Four mapping changes empty a field unconfirmed, so `must_not` returns banned listings. Remaining: a new date field ends a template's copy. | `rebuild_date_field_loses_template_copy`; fixed part: `rebuild_unconfirmed_field_changes` |
| [17](017-saved-document-unindexed.md) | open | wrong | After the upgrade, a saved document is unindexed on one replica only. Hits differ at one watermark, while health is green and `verify` clean. Remaining: a document above the ceiling of replicas, or one that 0.2.0 stored unindexed. | `upgrade_saved_document_above_ceiling`; fixed part: `recheck_known_s9_document_unindexed` |
| [18](018-put-mapping-deletes-excludes.md) | fixed | leak | `PUT _mapping` deletes `_source.excludes`. The script's second line is bug 103. | `rebuild_put_mapping` |
| [19](019-read-key-sees-excluded-fields.md) | fixed | leak | A `read` key gets excluded fields with `ignore_mapping`. | `security_read_key_sees_excluded_fields` |
| [20](020-revoked-key-open-request.md) | fixed | leak | A key deletes a document 45 s after its revocation. | `upgrade_revoked_key_open_request` |
| [21](021-export-after-lost-majority.md) | fixed | loss | After a lost majority, `export` and `load` revive deleted documents or delete saved ones, with exit code 0. | `operator_export_after_lost_majority` |
| [22](022-export-after-index-change.md) | fixed | loss | An alias, a recreated index or a changed setting after the backup loses writes and deletes. | `operator_export_after_index_change` |
| [23](023-export-from-restored-region.md) | fixed | loss | `export` succeeds with 0 of 100 rows from a region that follows the restored home. | `operator_export_from_restored_region` |
| [24](024-export-fails-on-saved-documents.md) | fixed | loss | One truncated emoji, or 100 large documents, fail the whole export. Number literals change. | `operator_export_fails_on_saved_documents` |
| [25](025-reseed-promotes-canary.md) | fixed | wrong | A re-seed gives a canary's layout to every region, with no rollback. | `operator_reseed_promotes_canary` |
| [26](026-export-tombstones-and-late-load.md) | open | wrong | By reading: `export` omits the tombstone of an id created after the backup; a late load outranks newer writes; a region can follow a restored history, or meet `min_watermark` with the old one. Remaining: tombstones from before the relays' logs, and the last two cases. | `operator_export_lacks_expired_tombstone` `operator_min_watermark_met_by_lost_history`; fixed part: `operator_export_tombstones_and_late_load` |
| [27](027-load-wrong-delimiter.md) | open | wrong | A valid CSV is split at the wrong character, and every row is saved garbled. Remaining: two stray quotes in one column join the rows between them. | `clients_load_guesses_ambiguous_table`; fixed part: `clients_load_wrong_delimiter` |
| [28](028-load-late-bulk.md) | fixed | loss | A bulk that `load` has repeated arrives late, and turns `sold` back to `available`. | `clients_load_late_bulk_overwrites` |
| [29](029-elasticdump-drops-batches.md) | fixed | loss | The documented elasticdump copy drops thousands of documents after a link cut. | `clients_elasticdump_outage_drops_documents` † |
| [30](030-migration-steps.md) | fixed | loss | The guide's steps lose a listing, revive one and round longs. Copies in both directions drop excluded fields. | `clients_migration_steps` |
| [31](031-load-alters-values.md) | fixed | wrong | Postal codes, time slots, order numbers and large integers are changed. | `clients_load_alters_values` |
| [32](032-load-date-order-and-headers.md) | fixed | wrong | `--date-order mdy` is ignored, a time is dropped, the id `1.0` is not `1`, and the header `No.` is refused. | `recheck_load_date_order_and_headers` |
| [33](033-load-replaces-new-document.md) | fixed | loss | By default `load` replaces a document that was just created through the API. Seen once. | `clients_load_replaces_and_drops_currency` |
| [34](034-load-drops-currencies.md) | fixed | wrong | `$10` and `€10` both become 10, and `50¢` becomes 50. Seen once. | `clients_load_replaces_and_drops_currency` |

## A request, document or definition crashes or hangs nodes

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [35](035-one-write-halts-leaders.md) | fixed | crash | One write halts two of three log nodes: a stack overflow, or an oversized receipt. | `homelog_one_write_halts_every_leader` |
| [36](036-slow-analysis-stops-writes.md) | fixed | stall | One document under 1 MB, with an ordinary analyzer, stops all writes to all indexes. | `stress_slow_analysis_stops_writes` |
| [37](037-saved-document-crash-loop.md) | fixed | crash | A saved document halts the nodes that index it, again at every restart. | `stress_saved_document_crash_loop` `upgrade_saved_records_recover` |
| [38](038-schema-cache-exhausts-heap.md) | fixed | crash | Every rebuild leaves its analyzers on every heap, until the nodes exit together. | `rebuild_schema_cache_exhausts_heap` |
| [39](039-large-definition-stalls-region.md) | fixed | stall | Resharding an index with 1.7 MB of synonyms stalls the region for a minute, and can exhaust a heap. | `rebuild_large_definition_stalls_region` |
| [40](040-definition-exhausts-heap.md) | fixed | crash | Stacked shingles or long field paths exhaust the heap of leaders or a gateway. | `stress_definition_ends_process` |
| [41](041-long-id-fails-replicas.md) | fixed | stall | Under a raised `limits.max_id_bytes`, one saved id fails every replica of its shard. | `upgrade_long_id_stalls_index` |
| [42](042-point-in-time-deadlocks-node.md) | fixed | stall | A point in time that expires after a cutover deadlocks the node; the region stood for 315 s. | `partition_point_in_time_deadlocks_node` † |
| [43](043-dropped-replies.md) | fixed | stall | After a burst of large reads, half get no response: the transport drops replies, and the gateway ignores `timeout`. | `clients_large_reads_hang` |
| [44](044-bulk-errors-exhaust-heap.md) | fixed | crash | One bulk of 3 MB with failing items exhausts the gateway's heap. | `clients_bulk_errors_exhaust_heap` |
| [45](045-heap-overcommit.md) | open | crash | Large bulks and pages during a rebuild exhaust a heap of 1 GB. Remaining: the pools of all roles exceed a heap under 3 GB (`HeapBudgetTest`). | none; fixed part: `stress_known_s7_heap_overcommit` |
| [46](046-msearch-exhausts-heap.md) | fixed | crash | Four `_msearch` requests of 4.6 kB exhaust it too. | `stress_msearch_exhausts_heap` |
| [47](047-one-search-exhausts-heap.md) | fixed | crash | One search ends two of three nodes, in three ways. | `stress_one_search_exhausts_heap` |
| [48](048-nested-minimum-should-match.md) | fixed | stall | Nested `minimum_should_match` costs 3^depth; eight searches stop the region's reads. | `stress_nested_minimum_should_match` |
| [49](049-source-filter-ignores-timeout.md) | fixed | stall | One saved document makes every search with a `_source` filter do the same. | `stress_source_filter_ignores_timeout` |
| [50](050-regex-blocks-gateway.md) | fixed | stall | Regular expressions in one `_msearch` block a gateway's event loop. | `stress_regex_blocks_gateway` |
| [51](051-large-result-window.md) | fixed | crash | Under a raised `limits.max_result_window`, one search of one document ends the nodes. | `upgrade_large_result_window` |
| [52](052-highlights-and-distance-sorts.md) | fixed | stall | Highlights and distance sorts run over 20 s under `timeout: 1s`. | `stress_search_ignores_timeout` |
| [53](053-permit-wait.md) | fixed | stall | The wait for a fetch permit ignores the timeout. | `stress_known_s6_permit_wait` |
| [54](054-slow-top-hits-fails-under-writes.md) | fixed | promise | A slow `top_hits` or `inner_hits` search gets 503 under any writes. | `search_slow_top_hits_fails_under_writes` |
| [55](055-collapse-exceeds-limits.md) | fixed | promise | `collapse` refuses a page of 24 small hits with 413. | `search_collapse_exceeds_limits` |
| [56](056-scroll-closed-by-writes.md) | open | promise | The only scroll of a cluster is closed under 2,000 writes/s. Remaining: many scrolls or points that are opened at once on a small heap. | none; fixed part: `clients_scroll_closed_by_writes` `search_concurrent_scrolls_under_writes` |

## Home stops or fails writes after an ordinary fault

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [57](057-inaccessible-disk-discards-log.md) | fixed | stall | Five seconds without access to the log directories destroy the Raft group for good. | `library_inaccessible_disk_discards_log` |
| [58](058-checkpoint-copies-corruption.md) | fixed | stall | One flipped bit spreads through a checkpoint, and writes stop. | `homelog_checkpoint_copies_corruption` |
| [59](059-uncommitted-tail-blocks-election.md) | fixed | stall | After full disks, two healthy nodes of three elect no leader. | `logfaults_uncommitted_tail_blocks_election` |
| [60](060-candidate-without-election.md) | fixed | stall | On XFS, or without inodes, no leader is elected once the space is back. | `library_full_disks_leave_no_leader` |
| [61](061-majority-with-new-ids.md) | fixed | stall | Three of five nodes with intact disks and witnesses elect no leader. | `homelog_five_nodes_majority_elects_no_leader` |
| [62](062-full-disk-deadlocks-leader.md) | fixed | crash | A briefly full disk deadlocks the leader, which exits 60 s later. | `logfaults_full_disk_deadlocks_leader` † |
| [63](063-checkpoint-needs-double-space.md) | fixed | stall | A node whose store takes over half its disk never rejoins. | `library_checkpoint_needs_double_space` |
| [110](110-bad-sector-never-heals.md) | fixed | stall | A store with one unreadable sector is reopened for ever, and never restored. | `raftsync_bad_sector_never_heals` |
| [111](111-slow-follower-stays-probing.md) | fixed | stall | A follower that restarts with 600 ms syncs never catches up. | `raftsync_slow_sync_stays_probing` |
| [64](064-hung-leader-keeps-leading.md) | fixed | stall | A leader whose disk hangs stops all writes. | `history_leader_disk_hang_stops_writes` |
| [65](065-unreachable-leader-keeps-leading.md) | fixed | stall | So does one that only its followers reach. | `partition_unreachable_leader_keeps_leading` |
| [66](066-raft-port-outage-outlasts-cut.md) | fixed | stall | Writes stay stopped for 50 s after a cut of the Raft port has ended. | `partition_raft_port_outage_outlasts_cut` |
| [67](067-leader-fails-during-catch-up.md) | open | promise | The leader fails while a follower catches up: a saved write stays invisible for 6 to 12 s. | `history_known04_leader_fails_during_catch_up` |
| [68](068-routed-writes-hang.md) | fixed | stall | Writes routed through another region hang for 30 s at a change of leader, and fail. | `history_routed_writes_fail_at_leader_change` |
| [69](069-gateway-view.md) | fixed | stall | A gateway that is cut only from the leader cannot write, and is green. Health shows one relay's view. | `partition_gateway_view` |
| [70](070-store-failure-fails-writes.md) | fixed | promise | When the leader's store fails, writes get 503 and are not resent. | `logfaults_store_failure_fails_writes` † |
| [71](071-single-write-behind-bulks.md) | fixed | promise | A single remote write waits 4.6 s behind other clients' bulks. | `history_single_write_waits_behind_remote_bulk` |
| [72](072-cut-off-write-waits.md) | fixed | promise | In a cut-off region, every write waits 3 s for its 503. | `history_cut_off_write_not_refused_at_once` |

## A region stops answering, or passes 3 s

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [73](073-read-point-passes-a-restarting-shard.md) | fixed | stall | A restart or a 2 s pause during a catch-up, or one relay's partial view, leaves an index at 503 with every node up. | `history_read_point_skips_backfilling_index` `region_restart_abandons_old_point` `partition_one_relay_advances_past_replicas` |
| [74](074-one-current-relay.md) | fixed | stall | With only one current relay, every read gets 503. This failed fault runs 11 and 12. | `history_known01_one_current_relay` |
| [75](075-slow-second-copy.md) | open | stall | After the loss of the current copy, a slow one answers nothing. Its backlog has no bound. Remaining: a copy that is slower than `write.min_rate`. | `history_known15_slow_second_copy` |
| [76](076-relay-restart-during-catch-up.md) | fixed | stall | Two of three nodes restart during a catch-up, and the region answers nothing. | `history_relay_restart_during_catch_up_stops_reads` |
| [77](077-full-disks-stop-reads.md) | open | stall | Copies on full disks answer 503, although their last state is intact. Remaining: while another index advances. | `history_known11_full_disks_stop_reads --other-index`; fixed part: `history_known11_full_disks_stop_reads` |
| 78 | open | promise | Creating an index, or a change of leader, turns flow control off: 20 s of lag. | `history_new_index_disables_flow_control` `history_leader_change_disables_flow_control` |
| 79 | open | stall | Shards move to the only current relay and starve its peers. This failed fault runs 1, 11 and 12. | `history_known02_shards_starve_relay_peers` † |
| 80 | open | stall | A region stands while its source relay reaches only a minority log node. | `partition_region_follows_minority_log_node` |
| 81 | open | stall | A bulk of 3 MB stops replication over a slow link. A dip below the write rate costs far more lag than it should. | `region_large_frame_stalls_slow_link` |
| 82 | open | promise | The burst after a gateway's pause takes 3.4 to 3.9 s. | `history_known08_burst_after_gateway_pause` † |
| 83 | open | promise | Two relays pull the WAN copy after a leader's death; run 12's 3.7 to 4.0 s are not diagnosed. | none |
| 84 | open | promise | A leader that lacks CPU, an impaired region or cold nodes exceed 3 s, and writers are not held back. | `region_impaired_link_exceeds_lag` |
| [85](085-hung-disk-stalls-catch-up.md) | fixed | stall | One hung disk stops the whole region's catch-up. | `region_hung_disk_stalls_catch_up` |
| [86](086-index-node-without-inbound-connections.md) | fixed | stall | An index node that accepts no connections stalls rebuilds and other indexes. | `partition_index_node_without_inbound_connections` |
| 87 | open | stall | A rebuild does not end under a lasting search load, and searches fail meanwhile. | none |
| 88 | open | stall | Prefetched commits fill the disk, and the copy is deleted and repeated. A merge that never fits waits for ever. | none |
| [89](089-green-with-a-full-relay-disk.md) | fixed | promise | Health is green with a relay's disk full, so a rolling restart stops all reads. | `region_green_with_full_relay_disk` |
| [90](090-corrupt-segments-file-ends-the-node.md) | fixed | crash | A corrupt `segments_N` ends the node at every start. | `region_corrupt_segment_info_crash_loop` |
| [91](091-corrupt-owner-file.md) | fixed | crash | So does one flipped bit in `node.owner`. | `region_corrupt_owner_file_blocks_start` |
| [92](092-pause-during-warm-up.md) | fixed | crash | A pause during the warm-up halts the node. | `upgrade_pause_during_warm_up` |
| [93](093-yellow-with-an-unreadable-shard.md) | fixed | promise | Health is yellow while a shard cannot answer. | `region_health_yellow_with_unreadable_shard` |
| [94](094-red-during-a-move.md) | fixed | promise | Health is red while an only copy moves and answers. | `operator_health_red_during_move` |
| [95](095-health-under-unusual-settings.md) | fixed | promise | Health is red under two accepted settings. A weight exceeds `limits.max_replicas_per_node`. | `upgrade_replica_limit_and_health` `upgrade_zero_tick_interval_health` |

## Documented procedures and clients fail

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [96](096-tarball-mixes-releases.md) | fixed | crash | The documented install command leaves two releases on the class path at an upgrade. | `upgrade_tarball_mixes_releases` |
| [97](097-restore-after-node-replacement.md) | fixed | stall | A restored home elects no leader if a log node was replaced after the backup. | `operator_restore_after_node_replacement` `operator_reseed_after_node_replacement` |
| [98](098-dead-relays-after-election.md) | fixed | stall | Two dead relays cannot be replaced once home has had an election. | `operator_dead_relays_after_election` |
| [99](099-region-loses-replaced-home.md) | fixed | stall | A region never reconnects if home's nodes were replaced while it was cut off. | `operator_region_loses_replaced_home` |
| [100](100-removed-region-unavailable.md) | fixed | promise | A removed region deletes its replicas and answers 503. | `operator_removed_region_unavailable` |
| [101](101-canary-of-0-1-0.md) | fixed | promise | A canary that began under 0.1.0 has no way back after the upgrade. | `upgrade_canary_cannot_roll_back` |
| [102](102-underscore-host.md) | fixed | stall | `init` accepts host names with an underscore, which Raft cannot dial. | `upgrade_underscore_host_no_leader` |
| [103](103-new-field-unwritable.md) | open | promise | One cut-off region makes an acknowledged new field unwritable everywhere. Remaining: after a restart of home during the cut. | `rebuild_new_field_after_home_restart`; fixed part: `rebuild_put_mapping` |
| [104](104-high-level-client-refused.md) | fixed | promise | The high-level client's upsert, `deleteByQuery`, `putMapping` and `createPit` get 400. | `clients_high_level_client_refused` |
| [105](105-load-stops-early.md) | fixed | promise | `load` ends at one skipped id, and at once if its gateway is restarting. | `clients_load_stops_early` |
| [106](106-small-api-differences.md) | fixed | promise | Eight small ones; in one, a pipelined get overtakes its `_refresh` †. | `clients_small_api_differences` |
| [107](107-null-sort-settings.md) | fixed | promise | A rebuild refuses null sort settings. | `history_rebuild_refuses_null_sort` |

## Found during the fixes

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [112](112-leaf-relay-blocks-restored-region.md) | fixed | stall | A leaf relay that survives home's loss keeps the restored region at 503. | `operator_leaf_relay_blocks_restored_region` |
| [113](113-cache-drops-best-phrase-hits.md) | fixed | wrong | Once its field is cached, `match_phrase` omits the best hits. | `search_cache_drops_best_phrase_hits` |
| [114](114-highlight-returns-excluded-fields.md) | fixed | leak | `highlight` returns the text of excluded fields. | `security_highlight_returns_excluded_fields` |
| [115](115-geohash-box-omits-matches.md) | fixed | loss | A `geo_bounding_box` with geohash corners omits matches, so `_delete_by_query` under `must_not` deletes them. | `search_geohash_box_omits_matches` |
| [116](116-range-bucket-rounds-long-bounds.md) | fixed | wrong | `range` buckets round long bounds above 2^53. | `search_range_bucket_rounds_long_bounds` |
| [117](117-parameter-differences.md) | open | wrong | Seven unlisted differences from OpenSearch. Remaining: a mapping takes the `8` of the date format `8yyyy` literally, so values get 400. | `search_mapping_format_prefix`; fixed part: `search_parameter_differences` |
| [118](118-preview-with-unindexed-document.md) | fixed | wrong | A preview answers from a generation that stored a document unindexed. | `core_preview_answers_with_unindexed_document` |
| [119](119-delete-by-query-hides-conflicts.md) | fixed | wrong | `_delete_by_query` skips a changed match, and reports no conflict. | `core_delete_by_query_hides_conflicts` |
| [120](120-dead-joining-node-blocks-membership.md) | fixed | stall | A log node that dies while it joins blocks every later membership change. | `operator_dead_joining_log_node_blocks_membership` |
| [121](121-certificates-lose-http-name.md) | fixed | promise | `init` for a replacement or a new CA drops `--http-name`. | `operator_certificates_lose_http_name` |
| [122](122-put-mapping-releases-region.md) | fixed | promise | `PUT _mapping` during an outage switches a region that was never released. | `core_put_mapping_releases_manual_cutover` |
| [123](123-lost-shard-affects-other-indexes.md) | fixed | promise | A lost shard fails other indexes' `_msearch` items, and keeps a deleted index searchable. | `core_lost_shard_affects_other_indexes` |
| [124](124-local-rebuild-uses-the-wan-after-a-pause.md) | open | promise | A paused local rebuild fetches the rest over the WAN. Remaining: so does a replica that missed part of the stream, or takes a backfill back from a peer. | `core_local_rebuild_uses_wan_after_pause --past-retention`; fixed part: `core_local_rebuild_uses_wan_after_pause` |
| [125](125-gateway-keeps-old-catalog.md) | fixed | wrong | A gateway that outlives its region's disks answers from the wrong index. | `operator_surviving_gateway_keeps_old_catalog` |
| [126](126-java-and-node-calls-refused.md) | fixed | promise | Three calls of the Java and Node clients fail. | `clients_java_and_node_calls_refused` |
| [127](127-valid-searches-refused.md) | fixed | promise | Valid scrolls, `top_hits` and `collapse` get 400, and deeply nested patterns get 500. | `search_valid_requests_refused` |
| [128](128-new-nodes-found-second-history.md) | fixed | loss | Three replacement log nodes found a second history, and old gateways save writes in it. | `operator_new_log_nodes_found_second_history` |
| [129](129-abandoned-disk-rejoins.md) | open | loss | After a restore or an override, one log node on an earlier disk makes home lose saved writes. Remaining: every disk is rolled back, every machine reboots, and a newer disk then returns and is elected at once. | `homelog_newer_disk_after_rollback_loses_writes`; fixed part: `operator_old_disk_after_recovery_loses_writes` |
| [130](130-documented-restore-directory.md) | fixed | promise | The documented `restore` writes to a directory that the systemd unit does not read. | `operator_documented_restore_directory` |
| [131](131-backfill-livelock-under-writes.md) | fixed | stall | A paced backfill makes no progress under many writes to its shard. | `core_backfill_livelock_under_writes` |
| [132](132-new-region-serves-canary.md) | fixed | promise | A region that is added while home is the canary serves the unreleased layout. | `operator_new_region_serves_canary` |
| [133](133-strict-field-on-old-replicas.md) | fixed | wrong | Caused by the fix of 103: in a rolling upgrade, 0.2.0 replicas store whole documents unindexed. | `upgrade_strict_field_unindexes_document` |
| [134](134-hung-leader-blocks-in-logging.md) | fixed | stall | A leader whose disk hangs keeps leading if its standard error is on that disk. | `logdelay_hung_leader_blocks_in_logging` `logdelay_leader_hangs_in_store_read` |
| [135](135-step-limit-splits-replicas.md) | open | wrong | Caused by the fixes of 17 and 36: a write saved in a rolling upgrade stays unindexed on some replicas. | `upgrade_saved_document_above_ceiling`; fixed part: `upgrade_step_limit_splits_replicas` |
| [136](136-slow-disks-elect-nobody.md) | fixed | stall | Caused by the fix of 64: on slow disks, one stall of the leader leaves no leader. | `logdelay_handover_on_slow_disks` |
| [137](137-unreadable-obsolete-segment.md) | fixed | stall | Caused by the fixes of 108 and 110: a bad sector in an obsolete Raft segment leaves no leader. | `raftsync_obsolete_bad_sector_blocks_election` |
| [138](138-hung-leader-with-lagging-follower.md) | fixed | stall | A leader whose disk hangs keeps leading while a follower catches up. | `logdelay_hung_leader_with_lagging_follower` |
| [139](139-unreadable-state-file-blocks-start.md) | fixed | crash | A bad sector in a small, rebuildable file ends the node at every start. | `raftsync_unreadable_state_file_blocks_start` |
| [140](140-snapshot-before-reboot-defeats-witness.md) | fixed | loss | Disk snapshots from before the last reboot defeat valid witnesses. | `homelog_snapshot_before_reboot_defeats_witness` |
| [141](141-bounded-analysis-still-stalls.md) | open | stall | Analysis within the step limit stalls a region, dry runs and searches. Remaining: one such document occupies replicas for seconds, and normalizers and suggesters have a budget for each value. | `stress_normalizer_ignores_timeout`; fixed part: `stress_analysis_within_step_limit` |
| [142](142-excluded-point-drops-highlights.md) | fixed | wrong | Caused by the fix of 114: excluding a `geo_point`'s coordinates drops every highlight. | `search_excluded_point_drops_highlights` |
| [143](143-load-discards-recovered-writes.md) | open | loss | Caused by the fix of 22: loading an export undoes writes that the restored home confirmed. Remaining: the check and the replacement of a recreated index are not atomic. | none; fixed part: `operator_load_discards_recovered_writes` |
| [144](144-load-misses-lost-cutover.md) | fixed | wrong | A cutover or rollback after the backup is lost, and `load` exits with 0. | `operator_load_misses_lost_cutover` |
| [145](145-load-in-mixed-cluster.md) | open | promise | Caused by the fixes of 26 and 28: a 0.2.0 leader ignores `if_max_seq_no`. Remaining: the new `load` refuses a mixed cluster. | none; fixed part: `upgrade_load_in_mixed_cluster` |
| [146](146-revoked-key-waiting-read.md) | fixed | leak | A revoked key reads later writes through a read that waits for `min_watermark`. | `security_revoked_key_waiting_read` |
| [147](147-migration-drops-versions.md) | fixed | loss | The migration guide's copy drops external versions. | `clients_migration_drops_versions` |
| [148](148-preview-returns-excluded-fields.md) | fixed | leak | A `read` key gets excluded fields with `?generation=`. | `security_preview_returns_excluded_fields` |
| [149](149-load-merges-ids.md) | open | loss | Partly caused by the fixes of 27 and 32: `load` merges the ids `12E3` and `12000`, and misreads delimiters. Remaining: a one-column file of equally long lists with numbers reads as a table below a title. | `clients_load_guesses_ambiguous_table`; fixed part: `clients_load_merges_ids_and_misreads_delimiter` |
| [150](150-delete-by-query-loses-snapshot.md) | fixed | promise | Caused by the fix of 8: under bulk writes, overlapping `_delete_by_query` requests stop halfway. | `search_delete_by_query_loses_snapshot` |
| [151](151-expired-witness-stops-reads.md) | open | stall | The cost of the fix of 6: two of three relays that return after 30 s answer nothing while their region is cut off. | `readpoint_expired_witness_stops_reads` |
| [152](152-passed-shard-stalls-other-indexes.md) | fixed | stall | Caused by the fix of 73: after a short cut, a shard that backfills stops every other index. | `readpoint_passed_shard_stalls_other_indexes` |
| [153](153-permit-wait-scrubs-replicas.md) | fixed | promise | Caused by the fix of 53: each wait for a permit checksums whole replicas, unpaced. | `limits_permit_wait_scrubs_replicas` |

## Limits for which no fix is known

| limit | why | script |
| --- | --- | --- |
| One node of three is dead and another reboots: service stops. | That node cannot tell its disk from an old one, so an answer could be wrong. | `history_known16_dead_node_and_reboot` |
| Half or more of a group have old, empty or corrupt disks at once. | No copy may remain. | |
| A restore lacks writes that neither the backup nor a region holds. | The same | |
| Memory changes after its checksum was verified. | A check cannot follow every read. | |
| A removed node's certificate works until the CA is replaced. | A choice: a drained gateway must answer until it is stopped. | `security_removed_node_keeps_access` |

## Tests that are still too lenient

[test-changes](../test-changes.md) has the history of each.

- `CatchUpLimitTest` was eased and then deleted (bug 75).
- The fault campaign writes through a gateway that gets no fault, and skips log faults during a recovery. Its driver can take two log nodes down.
- `CutoverChecker` has two exemptions that are wider than their causes. `AuditIT` has lower limits on small machines. Three regression seeds of the simulation no longer replay their case. `SharedLinkTest`, `CpuSchedulerTest` and two cases of `RecoveryTest` were eased.
- `LogFaultSequenceTest`, `AuditIT` and `DelayedDeliveryIT` have failed on overloaded machines, with no proven cause.
- The simulation has none of the home log's disk errors. `logfaults_file_error_campaign.py` injects them on real processes.

## Leads that nobody has settled

Suspected losses and wrong answers come first.

- An abandoned `DELETE /index` at a paused gateway may outrun the detection of the disconnect; ten rounds showed no loss. A catalog change is bound to its index only within 0.5 s of its arrival.
- If no region reports for 3 s, a second rebuild may be accepted, whose rollback serves an unvalidated generation. A cut-off canary may keep a rolled-back layout while a later manual rebuild is pending.
- A backfill whose only reachable follower is stale (`RelayFeed`). `verify --repair` while a peer that also differs is down.
- Emptied log nodes with an outdated `cluster.yaml` may found a new history. Until `cluster add`, the gateways of such nodes serve it (128).
- A leaf relay that is stuck, or holds another history, may count as ready and be promoted. `ServedHistoryGuard` keeps the conflict of a removed index node.
- Repeating an export's load takes back an alias that has moved since. An id that was relisted while `allow_recreate` was briefly on gets 410 from that load (seen once).
- A new date field under a `string` template stops being copied, unconfirmed (16).
- A bulk may continue its sub-batches after its key's revocation. Keys are reloaded on the gateway's worker pool, so overload may delay a revocation.
- A changed `region` or `roles` in a node's own file seems to be accepted. An empty `api-keys.txt` locks out the admin. `restore` refuses a node whose `weight` changed after the backup.
- Nothing detects a blocked transport thread (42), or a document store that hangs while the Raft log works. A joining log node that answers but never catches up delays other membership changes.
- `index/lucene` may still sync directories with `IOUtils.fsync`, which ignores errors. With full disks, deleting an index may free no space, because the read point cannot advance.
- A slow second copy now slows writers, against WR-17. A dead only copy and 5 s of lag stall other indexes for up to 45 s. The 1.5 s probe of routed writes may cause resend loops on slow links. Partitions among relays of both releases are untested.
- Concurrent `_mget` requests with a `_source` filter on a 1 MB document occupy the gateway's workers for over 12 s, and may delay bulks. One `_msearch` of 150 heavy items gets 429 for most of them. Single library calls can exceed SE-07's 100 ms.
- `ConnectionResetter` may livelock a catch-up over a very slow Raft link. An unreadable segment header delays a node's start by 30 s, perhaps for each segment. An 8 s stall of all disks caused one needless handover.
- `LogCursor` keeps 4 MB for each lagging subscription. A hung index disk may pin the relays' logs. File mappings still rose with 900 replicas. The pages of `_delete_by_query` reserve no gateway memory. A paused node may exhaust its 64 `verify` leases.
- A rebuild from 200 to 400 shards gave another index 12.7 s of lag, once. A local rebuild may wait 30 s for a paused source. A definition over 2 MB can be created, but not rebuilt.
- 17 of 30 points in time got 404 under bulk writes on 512 MB heaps, once, before the fix of 150. Updates of one expensive document got 429 for 281 of 300 bulk items.
- Differences from OpenSearch: seed 7000 of the differential test has a `phrase_prefix` that only Tidemark refuses; highlight fragments after "U.S.A." and a symbol; an extra hourly bucket in `Australia/Lord_Howe`; sources with a byte-order mark, a comment or a key that ends in a dot get 400.
- `load` refuses `2024-01-31 09:00-05:00`, which 0.2.0 loaded (seen once).
- Four documented counters are absent until their first increment. The demo is untried on 5 to 11 cores. The end of [promises](promises.md) lists where the documents contradict each other.
- Not tested: 30,000 writes/s; an upgrade during a drain; the rolling replacement of the CA; certificate expiry; heavy suggesters; alias swaps under load; WR-16 to WR-18, RD-11 and RD-12.
