# Bugs

Every bug found in 0.2.0 (`67681933`) or since, by independent model testers or in the project's own records. A number links to the
bug's entry: how it showed, its cause, the fix and its cost. A bug is `fixed` only if all of it is. The number 160 is unused, and 252 is 251.

- **Class:** *loss* of confirmed data, *wrong* answer, *leak*, *crash*, *stall*, or another broken *promise*.
- **Scripts** are in [`rig/scripts/repro`](../../docs/testing.md#reproduction-scripts). Their runner reads these tables, and expects the scripts of an `open` bug to fail,
  except those of its fixed part. A name without backticks is a Java test. Some entries still name a [script that such a test has replaced](../replaced-scripts.md).
  A † marks a race or a thin timing margin, where one pass proves nothing.
- Scripts and entries cite [promises](promises.md) by id, such as BR-02.

## Status

28 bugs are open. [Known issues](../../docs/known-issues.md) describes each for users, and changes with this list.

| class | open |
| --- | --- |
| loss | 501, 880 |
| wrong | 285, 288, 296, 297, 860, 1140 |
| leak | 923, 1290, 1721 |
| crash | 1521 |
| stall | 67, 75, 77, 81, 151, 924, 948, 1803, 1850 |
| promise | 84, 257, 304, 701, 821, 981, 1724 |

**Fixes that lack a step.** These count as `fixed` in the tables, but are not done:

- No independent tester has tried 1522, 1524, 1572, 1802, 1840, 1841 or 1891, nor the fixed parts of 1521 (but for its synonyms), 1290's last change and 1850, nor the last message of 1830.
- A tester's result was partial or inconclusive for 1510, 1523, 1540, 1571, 1650, 1703 and the fixed part of 1590. One had 1310, but did not reach it. No fault certainly fell within the final merges of 822. 820 and 822 have not run at the regional peak.
- No independent tester has tried the fixes of 0.6.0 for 501, 923, 1290, 1591, 1602, 1721 and 1960. Those of 501 and 1721 have not run on real processes.
- These have only a unit test or a simulation: 303, 1522, 1524, 1802 and 1891. The fix of 1840 has run on real processes only with intact disks. The tests of 960, 1573 and 1701 were never seen to fail without their fixes.
- The simulation has no fault for the gateway as a witness, or for 1840 and 1841. The model of 1560 was changed after the code, and none was changed for 1590, 1632, 1801, 1840 or 1841.
- No stored cluster has `holdsWrites`, `mergedChanges` or the marker of 964.

**What is left to try.** Each bug's entry has the design.

- Second readers upheld the arguments that no fix is possible for what remains of 285, 288, 296, 880, 924, 948, 1140 and 1290, and for the cores of 297, 501, 701 and 860.
- A fix is left to try for the removed region of the leak 923. So is one for 1521 and 1850, and for reads by id under 75 and 77. 67, 151 and 1803 are trade-offs.
- No second reader has judged the remainder of 1721, or that of 860 during a write hold and in a removed region.
- No fix has been tried for 257, 821, 981 and 1724, nor a further one for 304. The proposal for 81 and 84 failed in a model of flow control.

**Checks.** No check but the test suite and the recorded history has run on the last change of the code.

| check | code | result |
| --- | --- | --- |
| Recorded history | `8737e349` | An independent model tester recorded 146,653 saved writes under 37 faults, in two runs, with no violation. One check exited with 1, because the recorder did not repeat its last cutover. The checker asserts neither lag nor availability, and omits restores, upgrades, keys, zones, `nested` and vectors. |
| Five-region campaign | `1f4bd8bd` | [No violation, but too few faults on the leader to pass](../fault-campaign.md#the-campaigns-on-050). The slow campaign has not run. |
| `bin/test` without root | `c1f9004a` | The unit tests and 15 of 29 classes on real processes had no failure; the comparison with OpenSearch was skipped. The run was ended there for time. |
| New simulation seeds | `1f4bd8bd`, then all fixes through `ed6beb0d` | Of 7,800, one failed. Of 15,800, three failed. They are among the [leads](#leads-that-nobody-has-settled). |
| Scripts | `1f4bd8bd` | About 190 ran, on overloaded cores. One found 1800, and one was outdated. Unexplained: `partition_raft_close_stops_writes` (7.3 s against 5) and the set-up of `flow_replaying_shard_lifts_limit`. |
| Scripts of restores and keys | `ed6beb0d` | 24 ran, with the expected results. `operator_container_restart_stops_service` lacked its tarball. Most other scripts have run only on `876471e9`, or not at all. |
| Upgrade from 0.4.0 under load | `1f4bd8bd`, and with TLS `d257a881` | Every document matched. |
| Recovery of a destroyed and a cut-off home, from the manual | `1f4bd8bd` | The first had no violation. The second found 1740. |
| `operator_recovery_campaign.py`, one seed with two procedures | `bf14d130` | No violation |
| The [cost of the fixes](../cost-of-fixes.md) | `937b7b37` | A write's p99 has risen about fourfold. CPU time is within the noise. |

The [run at full size](../time-profile.md) precedes every fix after `22a1fb9e`.

## Lost data, wrong answers and leaks

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [1](001-failed-sync-leaves-hole.md) | fixed | loss | After one failed fsync, a follower acknowledges writes behind a hole in its log. A power loss and one empty disk then lose 200 of 200. | `library_failed_sync_loses_saved_writes` |
| [108](108-read-error-deletes-segment.md) | fixed | loss | A transient read error at the start makes nodes delete their intact Raft segment: 200 of 200 writes are lost. | `raftsync_read_error_deletes_segment` |
| [109](109-truncated-follower-skips-sync.md) | fixed | loss | After a truncation, a former leader acknowledges entries before it has synced them. The window is narrow. | `raftsync_truncated_follower_skips_sync` † |
| [2](002-late-catalog-change.md) | fixed | loss | After a cut of 2.5 s, a late `DELETE /index` deletes the recreated index. Late settings revive deleted ids; a late cutover releases the next rebuild. | `partition_late_index_delete_loses_writes` `partition_late_catalog_change` `rebuild_put_mapping_gaps` |
| [3](003-refresh-misses-timed-out-write.md) | fixed | wrong | `_refresh` shows a timed-out write as absent, and it then appears. | `logfaults_refresh_misses_timed_out_write` † |
| [4](004-dry-run-on-deposed-leader.md) | fixed | wrong | A deposed leader answers dry runs from its old store. | `partition_dry_run_reads_deposed_leader` |
| [5](005-safe-to-stop-too-early.md) | fixed | wrong | A node is `safe_to_stop` while it serves the only copy. | `partition_drain_safe_to_stop_too_early` |
| [6](006-watermark-falls-after-a-move.md) | fixed | wrong | A relay returns to an earlier machine: the watermark falls, and a deleted document is back. In the model, three disk losses also reused an incarnation number. | `readpoint_watermark_decreases_after_relay_move` |
| [7](007-refresh-without-searchable-shard.md) | fixed | wrong | `refresh` and index creation report success while a shard cannot be searched. | `history_refresh_succeeds_without_searchable_shard` |
| [8](008-delete-by-query-deletes-non-matches.md) | fixed | loss | `_delete_by_query` matches 10,000 documents and deletes all 40,000, with no fault. `now` also advances between its pages. | ApiRegressionIT |
| [9](009-paging-omits-missing-values.md) | fixed | wrong | A scroll or `search_after` by a date or long returns 150 of 1,000 documents once they are flushed. | ApiRegressionIT |
| [10](010-aggregation-cache-counts-deleted.md) | fixed | wrong | The aggregation cache keeps counting a deleted document. | ApiRegressionIT |
| [11](011-min-score-fails-on-deleted.md) | fixed | wrong | Under `min_score`, a deleted document makes the search fail with 400. | ApiRegressionIT |
| [12](012-replicas-score-differently.md) | fixed | wrong | Replicas score differently at one watermark, so a page repeats a hit. | `search_scores_change_at_one_watermark` |
| [13](013-date-range-numeric-bounds.md) | fixed | wrong | `date_range` misreads numeric bounds. Five smaller differences from OpenSearch. | AggregationParametersTest, ScrollTest, ReplicaScoresTest |
| [14](014-scroll-ignores-freshness.md) | fixed | wrong | A scroll ignores the freshness headers. | `region_scroll_ignores_freshness_headers` |
| [15](015-float-paging-rounds-twice.md) | fixed | wrong | Paging by a float omits hits or loops at one value, which is rounded twice. | SortValuesTest |
| [16](016-unconfirmed-field-changes.md) | fixed | wrong | Four mapping changes, and a new date field under a template, empty a field unconfirmed, so `must_not` returns banned listings. | ApiRegressionIT `rebuild_date_field_loses_template_copy` |
| [17](017-saved-document-unindexed.md) | fixed | wrong | After the upgrade, a saved document is unindexed on one replica only. Hits differ at one watermark, while health is green and `verify` clean. | `upgrade_saved_document_unindexed` `upgrade_earlier_commit_differs` `upgrade_earlier_commit_differs --oversized` |
| [18](018-put-mapping-deletes-excludes.md) | fixed | leak | `PUT _mapping` deletes `_source.excludes`. The script's second line is bug 103. | `rebuild_put_mapping` |
| [19](019-read-key-sees-excluded-fields.md) | fixed | leak | A `read` key gets excluded fields with `ignore_mapping`. | ReadRoutesTest |
| [20](020-revoked-key-open-request.md) | fixed | leak | A key deletes a document 45 s after its revocation. | `upgrade_revoked_key_open_request` |
| [21](021-export-after-lost-majority.md) | fixed | loss | After a lost majority, `export` and `load` revive deleted documents or delete saved ones, with exit code 0. | `operator_export_after_lost_majority` |
| [22](022-export-after-index-change.md) | fixed | loss | An alias, a recreated index or a changed setting after the backup loses writes and deletes. | `operator_export_after_index_change` |
| [23](023-export-from-restored-region.md) | fixed | loss | `export` succeeds with 0 of 100 rows from a region that follows the restored home. | `operator_export_from_restored_region` |
| [24](024-export-fails-on-saved-documents.md) | fixed | loss | One truncated emoji, or 100 large documents, fail the whole export. Number literals change. | `operator_export_fails_on_saved_documents` |
| [25](025-reseed-promotes-canary.md) | fixed | wrong | A re-seed gives a canary's layout to every region, with no rollback. | `operator_reseed_promotes_canary` |
| [26](026-export-tombstones-and-late-load.md) | fixed | wrong | `export` omitted tombstones, a late load outranked newer writes, and a region followed a restored history, or met `min_watermark` with a lost one. | `operator_min_watermark_met_by_lost_history` `operator_min_watermark_met_by_lost_history --ahead-of-clock` `operator_min_watermark_met_by_lost_history --restore` `operator_min_watermark_after_rollback` `operator_min_watermark_after_rollback --two-regions` `readpoint_region_follows_restored_history` `operator_export_lacks_expired_tombstone` `operator_export_tombstones_and_late_load` |
| [27](027-load-wrong-delimiter.md) | fixed | wrong | A valid CSV is split at the wrong character, and two stray quotes join the rows between them. | DocumentReaderTest |
| [28](028-load-late-bulk.md) | fixed | loss | A bulk that `load` has repeated arrives late, and turns `sold` back to `available`. | `clients_load_late_bulk_overwrites` |
| [29](029-elasticdump-drops-batches.md) | fixed | loss | The documented elasticdump copy drops thousands of documents after a link cut. | `clients_elasticdump_outage_drops_documents` † |
| [30](030-migration-steps.md) | fixed | loss | The guide's steps lose a listing, revive one and round longs. Copies in both directions drop excluded fields. | `clients_migration_steps` |
| [31](031-load-alters-values.md) | fixed | wrong | Postal codes, time slots, order numbers and large integers are changed. | DocumentReaderTest |
| [32](032-load-date-order-and-headers.md) | fixed | wrong | `--date-order mdy` is ignored, a time is dropped, the id `1.0` is not `1`, and the header `No.` is refused. | DocumentReaderTest |
| [33](033-load-replaces-new-document.md) | fixed | loss | By default `load` replaces a document that was just created through the API. Seen once. | ToolCommandsIT |
| [34](034-load-drops-currencies.md) | fixed | wrong | `$10` and `€10` both become 10, and `50¢` becomes 50. Seen once. | DocumentReaderTest |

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
| [45](045-heap-overcommit.md) | fixed | crash | Large bulks and pages during a rebuild exhaust a heap of 1 GB, which the pools of all roles exceed. | `stress_heap_overcommit` |
| [46](046-msearch-exhausts-heap.md) | fixed | crash | Four `_msearch` requests of 4.6 kB exhaust it too. | `stress_msearch_exhausts_heap` |
| [47](047-one-search-exhausts-heap.md) | fixed | crash | One search ends two of three nodes, in three ways. | `stress_one_search_exhausts_heap` |
| [48](048-nested-minimum-should-match.md) | fixed | stall | Nested `minimum_should_match` costs 3^depth; eight searches stop the region's reads. | `stress_nested_minimum_should_match` |
| [49](049-source-filter-ignores-timeout.md) | fixed | stall | One saved document makes every search with a `_source` filter do the same. | `stress_source_filter_ignores_timeout` |
| [50](050-regex-blocks-gateway.md) | fixed | stall | Regular expressions in one `_msearch` block a gateway's event loop. | `stress_regex_blocks_gateway` |
| [51](051-large-result-window.md) | fixed | crash | Under a raised `limits.max_result_window`, one search of one document ends the nodes. | `upgrade_large_result_window` |
| [52](052-highlights-and-distance-sorts.md) | fixed | stall | Highlights and distance sorts run over 20 s under `timeout: 1s`. | `stress_search_ignores_timeout` |
| [53](053-permit-wait.md) | fixed | stall | The wait for a fetch permit ignores the timeout. | `stress_permit_wait_ignores_timeout` |
| [54](054-slow-top-hits-fails-under-writes.md) | fixed | promise | A slow `top_hits` or `inner_hits` search gets 503 under any writes. | `search_slow_top_hits_fails_under_writes` |
| [55](055-collapse-exceeds-limits.md) | fixed | promise | `collapse` refuses a page of 24 small hits with 413. | ApiRegressionIT |
| [56](056-scroll-closed-by-writes.md) | fixed | promise | The only scroll of a cluster is closed under 2,000 writes/s, and so are many points that open in a row. | `clients_scroll_closed_by_writes` `search_concurrent_scrolls_under_writes` `search_many_points_closed_under_writes` † |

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
| [67](067-leader-fails-during-catch-up.md) | open | stall | The leader fails while a follower catches up; saved writes now stay visible. Remaining: new writes wait until that follower has the log, which three Raft nodes cannot avoid. | `homelog_leader_fails_during_catch_up`; fixed part: `homelog_leader_fails_during_catch_up --lag-only` |
| [68](068-routed-writes-hang.md) | fixed | stall | Writes routed through another region hang for 30 s at a change of leader, and fail. | `history_routed_writes_fail_at_leader_change` |
| [69](069-gateway-view.md) | fixed | stall | A gateway that is cut only from the leader cannot write, and is green. Health shows one relay's view. | `partition_gateway_view` |
| [70](070-store-failure-fails-writes.md) | fixed | promise | When the leader's store fails, writes get 503 and are not resent. | `logfaults_store_failure_fails_writes` † |
| [71](071-single-write-behind-bulks.md) | fixed | promise | A single remote write waits 4.6 s behind other clients' bulks. | `history_single_write_waits_behind_remote_bulk` |
| [72](072-cut-off-write-waits.md) | fixed | promise | In a cut-off region, every write waits 3 s for its 503. | `history_cut_off_write_not_refused_at_once` |

## A region stops answering, or passes 3 s

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [73](073-read-point-passes-a-restarting-shard.md) | fixed | stall | A restart or a 2 s pause during a catch-up, or one relay's partial view, leaves an index at 503 with every node up. | `history_read_point_skips_backfilling_index` `region_restart_abandons_old_point` `partition_one_relay_advances_past_replicas` |
| [74](074-one-current-relay.md) | fixed | stall | With only one current relay, every read gets 503. This failed fault runs 11 and 12. | `readpoint_one_current_relay` |
| [75](075-slow-second-copy.md) | open | stall | After the loss of the current copy, a slow one answers nothing. Remaining: a copy slower than `write.min_rate`, or, by choice, one under half of the write rate and over a minute behind. | `flow_slow_second_copy`; fixed part: `flow_slow_second_copy --low-min-rate` |
| [76](076-relay-restart-during-catch-up.md) | fixed | stall | Two of three nodes restart during a catch-up, and the region answers nothing. | `history_relay_restart_during_catch_up_stops_reads` |
| [77](077-full-disks-stop-reads.md) | open | stall | Copies on full disks answer 503, although their last state is intact. Remaining: while another index advances, until home has moved a copy to a node with space. | `readpoint_full_disks_stop_reads --other-index`; fixed part: `readpoint_full_disks_stop_reads`, DiskBudgetTest |
| [78](078-flow-control-turned-off.md) | fixed | promise | Creating an index, or a change of leader, turns flow control off: 20 s of lag. | `history_new_index_disables_flow_control` `history_leader_change_disables_flow_control` |
| [79](079-shards-starve-relay-peers.md) | fixed | stall | Shards move to the only current relay and starve its peers. This failed fault runs 1, 11 and 12. | `region_shards_starve_relay_peers` † |
| [80](080-region-follows-minority-log-node.md) | fixed | stall | A region stands while its source relay reaches only a minority log node. | `partition_region_follows_minority_log_node` |
| [81](081-large-frame-stalls-slow-link.md) | open | stall | A bulk of 3 MB stops replication over a slow link. Remaining: without flow control, a dip below the write rate on a link with a short queue costs up to 4.1 s of lag where 2 s is explained (`SlowLinkTest`). | none; fixed part: `region_large_frame_stalls_slow_link` `flow_link_dip_on_short_queue` |
| [82](082-burst-after-gateway-pause.md) | fixed | promise | The burst after a gateway's pause takes 3.4 to 3.9 s. | `flow_burst_after_gateway_pause` † |
| [83](083-two-wan-copies.md) | fixed | promise | Two relays pull the WAN copy after a leader's death. Bug 82 suffices to explain two of run 12's three lags of 3.7 to 4.0 s; the third has no record. | `region_two_wan_copies_after_leader_death` † |
| [84](084-slow-region-holds-nobody-back.md) | open | promise | A slow region exceeds 3 s; writers are now held back. Remaining: a sudden fall to about a quarter of the write rate or less, a region below `write.min_rate`, and a start of all its nodes under full load on few cores. | `region_impaired_link_exceeds_lag` `region_slow_nodes_exceed_lag` †; fixed part: `region_slow_nodes_exceed_lag --half-load` † |
| [85](085-hung-disk-stalls-catch-up.md) | fixed | stall | One hung disk stops the whole region's catch-up. | `region_hung_disk_stalls_catch_up` |
| [86](086-index-node-without-inbound-connections.md) | fixed | stall | An index node that accepts no connections stalls rebuilds and other indexes. | `partition_index_node_without_inbound_connections` |
| [87](087-rebuild-starves-under-searches.md) | fixed | stall | A rebuild does not end under a lasting search load. | `rebuild_starves_under_searches` |
| [88](088-rebuild-loops-on-small-disk.md) | fixed | stall | A rebuild that does not fit the disk is deleted and repeated for ever. A merge that never fits waits for ever. | `rebuild_loops_on_small_disk` `rebuild_loops_on_small_disk --copy` `rebuild_loops_on_small_disk --switched` |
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
| [103](103-new-field-unwritable.md) | fixed | promise | One cut-off region makes an acknowledged new field unwritable everywhere. | `rebuild_put_mapping` `rebuild_new_field_after_home_restart` |
| [104](104-high-level-client-refused.md) | fixed | promise | The high-level client's upsert, `deleteByQuery`, `putMapping` and `createPit` get 400. | `clients_high_level_client_refused` |
| [105](105-load-stops-early.md) | fixed | promise | `load` ends at one skipped id, and at once if its gateway is restarting. | `clients_load_stops_early` |
| [106](106-small-api-differences.md) | fixed | promise | Eight small ones; in one, a pipelined get overtakes its `_refresh` †. | `clients_small_api_differences` |
| [107](107-null-sort-settings.md) | fixed | promise | A rebuild refuses null sort settings. | ApiRegressionIT |

## Found during the fixes

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [112](112-leaf-relay-blocks-restored-region.md) | fixed | stall | A leaf relay that survives home's loss keeps the restored region at 503. | `operator_leaf_relay_blocks_restored_region` |
| [113](113-cache-drops-best-phrase-hits.md) | fixed | wrong | Once its field is cached, `match_phrase` omits the best hits. | ApiRegressionIT |
| [114](114-highlight-returns-excluded-fields.md) | fixed | leak | `highlight` returns the text of excluded fields. | ApiRegressionIT |
| [115](115-geohash-box-omits-matches.md) | fixed | loss | A `geo_bounding_box` with geohash corners omits matches, so `_delete_by_query` under `must_not` deletes them. | SearchParametersTest |
| [116](116-range-bucket-rounds-long-bounds.md) | fixed | wrong | `range` buckets round long bounds above 2^53. | ApiRegressionIT |
| [117](117-parameter-differences.md) | fixed | wrong | Seven unlisted differences from OpenSearch. | ApiRegressionIT |
| [118](118-preview-with-unindexed-document.md) | fixed | wrong | A preview answers from a generation that stored a document unindexed. | `core_preview_answers_with_unindexed_document` |
| [119](119-delete-by-query-hides-conflicts.md) | fixed | wrong | `_delete_by_query` skips a changed match, and reports no conflict. | DeleteByQueryTest |
| [120](120-dead-joining-node-blocks-membership.md) | fixed | stall | A log node that dies while it joins blocks every later membership change. | `operator_dead_joining_log_node_blocks_membership` |
| [121](121-certificates-lose-http-name.md) | fixed | promise | `init` for a replacement or a new CA drops `--http-name`. | `operator_certificates_lose_http_name` |
| [122](122-put-mapping-releases-region.md) | fixed | promise | `PUT _mapping` during an outage switches a region that was never released. | `core_put_mapping_releases_manual_cutover` |
| [123](123-lost-shard-affects-other-indexes.md) | fixed | promise | A lost shard fails other indexes' `_msearch` items, and keeps a deleted index searchable. | `core_lost_shard_affects_other_indexes` |
| [124](124-local-rebuild-uses-the-wan-after-a-pause.md) | fixed | promise | A paused local rebuild fetches the rest over the WAN. | `core_local_rebuild_uses_wan_after_pause` `core_local_rebuild_uses_wan_after_pause --past-retention` |
| [125](125-gateway-keeps-old-catalog.md) | fixed | wrong | A gateway that outlives its region's disks answers from the wrong index. | `operator_surviving_gateway_keeps_old_catalog`, RegionViewTest |
| [126](126-java-and-node-calls-refused.md) | fixed | promise | Three calls of the Java and Node clients fail. | ApiRegressionIT |
| [127](127-valid-searches-refused.md) | fixed | promise | Valid scrolls, `top_hits` and `collapse` get 400, and deeply nested patterns get 500. | ApiRegressionIT |
| [128](128-new-nodes-found-second-history.md) | fixed | loss | Three replacement log nodes found a second history, and old gateways save writes in it. | `operator_new_log_nodes_found_second_history` |
| [129](129-abandoned-disk-rejoins.md) | fixed | loss | After a restore, an override or a rollback of all disks, one log node on an abandoned disk makes home lose saved writes. | `operator_old_disk_after_recovery_loses_writes` `homelog_newer_disk_after_rollback_loses_writes` |
| [130](130-documented-restore-directory.md) | fixed | promise | The documented `restore` writes to a directory that the systemd unit does not read. | `operator_documented_restore_directory` |
| [131](131-backfill-livelock-under-writes.md) | fixed | stall | A paced backfill makes no progress under many writes to its shard. | `core_backfill_livelock_under_writes` |
| [132](132-new-region-serves-canary.md) | fixed | promise | A region that is added while home is the canary serves the unreleased layout. | `operator_new_region_serves_canary` |
| [133](133-strict-field-on-old-replicas.md) | fixed | wrong | Caused by the fix of 103: in a rolling upgrade, 0.2.0 replicas store whole documents unindexed. | none |
| [134](134-hung-leader-blocks-in-logging.md) | fixed | stall | A leader whose disk hangs keeps leading if its standard error is on that disk. | `logdelay_hung_leader_blocks_in_logging` `logdelay_leader_hangs_in_store_read` |
| [135](135-step-limit-splits-replicas.md) | fixed | wrong | Caused by the fixes of 17 and 36: a write saved in a rolling upgrade stays unindexed on some replicas. | `upgrade_saved_document_above_ceiling` |
| [136](136-slow-disks-elect-nobody.md) | fixed | stall | Caused by the fix of 64: on slow disks, one stall of the leader leaves no leader. | `logdelay_handover_on_slow_disks` |
| [137](137-unreadable-obsolete-segment.md) | fixed | stall | Caused by the fixes of 108 and 110: a bad sector in an obsolete Raft segment leaves no leader. | `raftsync_obsolete_bad_sector_blocks_election` |
| [138](138-hung-leader-with-lagging-follower.md) | fixed | stall | A leader whose disk hangs keeps leading while a follower catches up. | `logdelay_hung_leader_with_lagging_follower` |
| [139](139-unreadable-state-file-blocks-start.md) | fixed | crash | A bad sector in a small, rebuildable file ends the node at every start. | `raftsync_unreadable_state_file_blocks_start` |
| [140](140-snapshot-before-reboot-defeats-witness.md) | fixed | loss | Disk snapshots from before the last reboot defeat valid witnesses. | `homelog_snapshot_before_reboot_defeats_witness` |
| [141](141-bounded-analysis-still-stalls.md) | fixed | stall | Analysis within the step limit stalls a region, dry runs and searches. One accepted document of ideographs delays every index by 5 to 8 s. | `stress_ideograph_document_delays_replication` `stress_accepted_documents_delay_replicas` `stress_accepted_documents_delay_replicas --stemmers` `stress_accepted_documents_delay_replicas --trigrams` † `stress_analysis_within_step_limit` `stress_normalizer_ignores_timeout` |
| [142](142-excluded-point-drops-highlights.md) | fixed | wrong | Caused by the fix of 114: excluding a `geo_point`'s coordinates drops every highlight. | SearchParametersTest |
| [143](143-load-discards-recovered-writes.md) | fixed | loss | Caused by the fix of 22: loading an export undoes writes that the restored home confirmed. | `operator_load_discards_recovered_writes` `operator_load_races_with_writer` |
| [144](144-load-misses-lost-cutover.md) | fixed | wrong | A cutover or rollback after the backup is lost, and `load` exits with 0. | `operator_load_misses_lost_cutover` |
| [145](145-load-in-mixed-cluster.md) | fixed | promise | Caused by the fixes of 26 and 28: a 0.2.0 leader ignores `if_max_seq_no`, and `load` refuses a mixed cluster. | none |
| [146](146-revoked-key-waiting-read.md) | fixed | leak | A revoked key reads later writes through a read that waits for `min_watermark`. | `security_revoked_key_waiting_read` |
| [147](147-migration-drops-versions.md) | fixed | loss | The migration guide's copy drops external versions. | `clients_migration_drops_versions` |
| [148](148-preview-returns-excluded-fields.md) | fixed | leak | A `read` key gets excluded fields with `?generation=`. | ApiRegressionIT |
| [149](149-load-merges-ids.md) | fixed | loss | Partly caused by the fixes of 27 and 32: `load` merges the ids `12E3` and `12000`, and reads one column of lists as a table. | DocumentReaderTest |
| [150](150-delete-by-query-loses-snapshot.md) | fixed | promise | Caused by the fix of 8: under bulk writes, overlapping `_delete_by_query` requests stop halfway. | `search_delete_by_query_loses_snapshot` |
| [151](151-expired-witness-stops-reads.md) | open | stall | The cost of the fix of 6: two of three relays that return after 30 s answer nothing. Remaining: while their region is cut off. | `readpoint_expired_witness_stops_reads`; fixed part: `readpoint_expired_witness_stops_reads --connected` |
| [152](152-passed-shard-stalls-other-indexes.md) | fixed | stall | Caused by the fix of 73: after a short cut, a shard that backfills stops every other index. | `readpoint_passed_shard_stalls_other_indexes` |
| [153](153-permit-wait-scrubs-replicas.md) | fixed | promise | Caused by the fix of 53: each wait for a permit checksums whole replicas, unpaced. | `limits_permit_wait_scrubs_replicas` |
| [154](154-errors-quote-excluded-fields.md) | fixed | leak | The errors of a rebuild and of an update quote the value of an excluded field. | ApiRegressionIT |
| [155](155-preview-indexes-hidden-field.md) | fixed | leak | A preview returns the values of a hidden field that only its generation indexes. | ApiRegressionIT |
| [156](156-abandoned-delete-at-paused-gateway.md) | fixed | loss | A `DELETE /index` or a write that its client abandoned at a paused gateway executes later: it deletes the recreated index, or reopens a sold listing. | `rebuild_abandoned_delete_at_paused_gateway` † HttpServerTest, DeleteByQueryTest, WriteForwarderTest |
| [157](157-directory-sync-ignored.md) | fixed | promise | A replica takes its commits for durable although the sync of their directory failed. | `region_failed_directory_sync_ignored` |
| [158](158-large-definition-not-rebuilt.md) | fixed | promise | A definition over 2 MB can be created, but not rebuilt. | `rebuild_large_definition_refused` |
| [159](159-preview-refused-after-correction.md) | fixed | promise | Caused by the fix of 118: a ready region refuses previews for a document that has been corrected. | `rebuild_preview_refused_after_correction` |
| [161](161-exists-ignores-unmapped-fields.md) | fixed | loss | With `dynamic` omitted, `exists` and field patterns skip unmapped fields, so `_delete_by_query` deletes documents that do not match. | ApiRegressionIT |
| [162](162-synonym-rules-differ.md) | fixed | wrong | Synonym rules pass through earlier synonym filters and `preserve_original`. | ApiRegressionIT |
| [163](163-busy-workers-delay-revocation.md) | fixed | leak | Heavy reads delay the revocation of a key by over 20 s. | `security_busy_workers_delay_revocation` |
| [164](164-load-alters-codes-and-ids.md) | fixed | wrong | `load` changes codes and time slots, and takes wrong ids. | DocumentReaderTest |
| [165](165-missing-and-max-docs.md) | fixed | wrong | A URL's `max_docs` replaces a lower one in the body. A date sort misreads a quoted `missing`. | SortValuesTest, DeleteByQueryTest |
| [166](166-load-refuses-moved-alias.md) | fixed | wrong | Caused by the fix of 143: `load` leaves an alias behind if its old index was loaded first. | `operator_load_refuses_moved_alias` `operator_load_refuses_moved_alias --leader-change` |
| [167](167-load-rejects-relisted-id.md) | fixed | loss | `load` rejects a document that was relisted while `allow_recreate` was briefly on. | `operator_load_rejects_relisted_id` |
| [168](168-relay-index-node-without-inbound-connections.md) | fixed | stall | An index node that is also a relay, and accepts no connections, stalls rebuilds and other indexes. | `partition_relay_index_node_without_inbound_connections` |
| [169](169-rollback-misses-cut-off-canary.md) | fixed | promise | A cut-off canary keeps a rolled-back layout while a later manual rebuild waits. | `rebuild_rollback_misses_cut_off_canary` `rebuild_canary_keeps_rolled_back_layout` |
| [170](170-repeated-load-undoes-changes.md) | fixed | wrong | The load of an export undoes later changes of aliases and settings. | `operator_load_after_later_changes` `operator_load_after_later_changes --no-rows` `operator_load_undoes_reverted_changes` |
| [171](171-node-starts-with-other-roles.md) | fixed | promise | A node starts with other roles than the cluster knows. | `operator_changed_node_entry` |
| [172](172-load-keeps-reverted-definition.md) | fixed | wrong | With an older backup, `load` omits lost changes of aliases and settings. | `operator_load_keeps_reverted_definition` |
| [173](173-restore-refuses-changed-weight.md) | fixed | promise | `restore` refuses a node whose weight has changed. | `operator_changed_node_entry` |
| [174](174-init-ignores-http-name.md) | fixed | promise | `init` ignores `--http-name` unless it issues a certificate. | `operator_init_ignores_http_name` |
| [175](175-replaying-shard-stalls-other-indexes.md) | fixed | stall | Caused by the fix of 73: after a short cut, a shard that replays far behind stops every other index. | `readpoint_replaying_shard_stalls_other_indexes` |
| [176](176-removed-node-keeps-health-yellow.md) | fixed | promise | A removed node that still runs keeps a restarted gateway yellow. | `operator_removed_node_keeps_health_yellow` |
| [177](177-blocked-transport-thread.md) | fixed | stall | A leader whose transport thread is blocked keeps leading, and all writes stop. | `partition_blocked_transport_thread` |
| [178](178-unbounded-read-ahead.md) | fixed | crash | A relay keeps 4 MB for each shard that is behind, without a bound. Shown only in the simulation. | none |
| [179](179-backfill-from-stale-follower.md) | fixed | stall | A backfill never ends if its only reachable follower has a stale store. | `readpoint_backfill_from_stale_follower` |
| [180](180-stuck-leaf-is-promoted.md) | fixed | promise | A leaf relay that receives nothing counts as available, and becomes a voter. | `readpoint_stuck_leaf_is_promoted` |
| [181](181-drained-node-keeps-conflict.md) | fixed | stall | A stopped and drained index node with a lost history keeps its region at 503. | `readpoint_drained_node_keeps_conflict` |
| [182](182-hung-disk-pins-relay-logs.md) | fixed | promise | A hung index disk makes the relays' logs grow without a bound. | `readpoint_hung_disk_pins_relay_logs` |
| [183](183-dead-copy-stalls-other-indexes.md) | fixed | stall | Caused by the fix of 73: after 5 s of lag, a dead only copy stops other indexes for 45 s. | `readpoint_dead_copy_stalls_other_indexes` |
| [184](184-delete-frees-no-space.md) | fixed | stall | Caused by the fix of 77: on disks without inodes, deleting an index frees no space. | `readpoint_delete_frees_no_space` |
| [185](185-rebuild-exposes-hidden-fields.md) | fixed | leak | A rebuild whose mappings omit `_source` exposes hidden fields unconfirmed. | ApiRegressionIT |
| [186](186-export-omits-writes-after-last-tick.md) | fixed | loss | `export` omits the writes that relays hold after the last tick. | `operator_export_omits_writes_after_last_tick` |
| [187](187-routed-writes-on-slow-link.md) | fixed | stall | Writes that pass through another region are resent until they fail, if the route is slow. | `history_routed_writes_on_slow_link` |
| [188](188-reads-outlast-timeout.md) | fixed | promise | A read's timeout omits its wait for a gateway worker, and slow lookups delay bulks. | `stress_lookups_outlast_timeout` |
| [189](189-hung-store-read-keeps-leader.md) | fixed | stall | A leader whose store reads hang keeps leading. | `logdelay_leader_hangs_in_store_read --store-only` |
| [190](190-slow-admission-blocks-membership.md) | fixed | stall | A slow joining log node is admitted too early, and blocks other membership changes. | `partition_slow_raft_link --joining` |
| [191](191-slow-link-resets-catch-up.md) | fixed | stall | A follower behind a very slow Raft link never catches up. | `partition_slow_raft_link` |
| [192](192-unreadable-headers-delay-start.md) | fixed | stall | Each unreadable segment header delays a start by another 30 s. | `raftsync_unreadable_headers_delay_start` |
| [193](193-failed-unlink-leaks-raft-server.md) | fixed | stall | Caused by the fix of 108: after one failed deletion, a log node never rejoins. | `logfaults_failed_unlink_leaks_server` |
| [194](194-dead-relays-after-survivor-restart.md) | fixed | stall | Caused by the fix of 6: two dead relays cannot be replaced once the third has restarted. | `readpoint_dead_relays_after_survivor_restart` |
| [195](195-small-requests-block-nodes.md) | fixed | crash | Alias actions of 300 kB end a node. Long wildcard patterns block its workers. | `stress_small_request_blocks_node` |
| [196](196-dead-relay-blocks-restored-region.md) | fixed | stall | Caused by the fix of 26: one dead relay keeps a region from following a restore that lost nothing. | `readpoint_dead_relay_blocks_restored_region` |
| [197](197-recovering-region-limits-writers.md) | fixed | promise | A region that returns during a pause of the writers makes them get 429. | `flow_recovering_region_limits_writers` |
| [198](198-pattern-error-quotes-hidden-keys.md) | fixed | leak | Caused by the fix of 161: the 400 for a field pattern reveals the keys of a hidden object. | ApiRegressionIT |
| [199](199-half-hour-bucket.md) | fixed | wrong | `calendar_interval: hour` has an extra bucket in `Australia/Lord_Howe`. | none |
| [200](200-delete-by-query-reserves-no-memory.md) | fixed | promise | The pages of `_delete_by_query` reserve no gateway memory. | none |
| [201](201-emptied-log-node-never-rejoins.md) | fixed | stall | An emptied log node never rejoins if the leader's appender for it fails once. | `logfaults_failed_appender_strands_member` |
| [202](202-composed-search-exhausts-heap.md) | fixed | crash | One search with `top_hits` or `inner_hits`, or one scroll id, exhausts a gateway's heap. | `stress_composed_search_exhausts_heap` |
| [203](203-restore-and-reseed-below-clock-jump.md) | fixed | wrong | Caused by the fix of 26: a restore and a re-seed stay below a lost history that had jumped to the clock. | `core_restore_lowers_seq_no` `core_reseed_below_served_position` `operator_move_home_lowers_watermark` |
| [204](204-failed-node-defers-rebuild.md) | fixed | stall | A node whose serving replica cannot recover delays a rebuild by a minute. | `rebuild_waits_for_failed_node` |
| [205](205-deletion-moves-point-without-reports.md) | fixed | stall | Caused by the fix of 184: a deletion moves the read point before any replica has reported. Shown only in the simulation. | none |
| [206](206-migration-replays-refused-writes.md) | fixed | wrong | The migration's replay revives a deleted listing, and saves updates that OpenSearch refused. | `clients_migration_replays_refused_writes` |
| [207](207-migration-copies-into-used-index.md) | fixed | wrong | The migration's way back keeps deleted listings, and a repeated copy fails for ever. | `clients_migration_copy_into_used_index` |
| [208](208-region-follows-rolled-back-home.md) | fixed | wrong | A lagging and an emptied relay follow a rolled-back home while the third is down. | `readpoint_region_follows_restored_history --rollback` `readpoint_region_follows_restored_history --rollback --two-regions` |
| [209](209-old-node-joins-late.md) | fixed | wrong | An empty node of 0.2.0 indexes a generation of version 3 by version 2. | none |
| [210](210-second-restore-takes-lost-topology.md) | fixed | stall | The second restore of a backup takes the lost topology, and elects no leader. | `operator_second_restore_takes_lost_topology` `operator_gateway_added_after_backup` |
| [211](211-load-reads-hour-range-as-offset.md) | fixed | wrong | `load` reads the time slot `09:00 -11` as an instant. | DocumentReaderTest |
| [212](212-rollback-exposes-hidden-fields.md) | fixed | leak | The rollback of a rebuild that added `_source.excludes` exposes the fields unconfirmed. | `security_rollback_exposes_hidden_fields` `security_rollback_exposes_hidden_fields --region` |
| [213](213-revoked-key-running-bulk.md) | fixed | leak | A bulk saves 56,000 documents after its key's revocation. | `security_revoked_key_running_bulk` |
| [214](214-top-hits-fractional-missing.md) | fixed | wrong | With a fractional `missing` on an integer field, `top_hits` has other documents than its bucket. | ApiRegressionIT |
| [215](215-html-strip-drops-text.md) | fixed | wrong | `html_strip` drops all text after a tag such as `<styled-text>`. | ApiRegressionIT |
| [216](216-nested-ignores-strict.md) | fixed | promise | A `nested` field accepts scalars, and ignores `strict`. | ApiRegressionIT |
| [217](217-source-with-byte-order-mark.md) | fixed | promise | A source with a byte-order mark gets 400. | ApiRegressionIT |
| [218](218-oversized-names-and-settings.md) | fixed | stall | A field name or a setting of megabytes blocks a thread. A deeply nested `_meta` breaks `GET /_mapping`. | `stress_oversized_names_and_settings` |
| [219](219-single-write-behind-expensive-document.md) | fixed | promise | A single write waits 2.6 s for another client's expensive document. | `stress_request_delays_single_writes document` † |
| [220](220-large-response-blocks-transport.md) | fixed | promise | Large aggregation results block a transport thread, and delay writes by 0.9 s. | `stress_request_delays_single_writes aggregations` † |
| [221](221-counters-absent.md) | fixed | promise | Four documented counters are absent until their first increment. | `operator_counters_absent` |
| [222](222-definition-parsing-ends-leaders.md) | fixed | crash | One index definition exhausts the heaps of two log nodes. | `stress_definition_parsing_ends_leaders` |
| [223](223-new-hidden-field-in-lagging-region.md) | fixed | leak | Caused by the fix of 103: a region that has not switched returns a new hidden field. | `security_new_hidden_field_leaks_in_lagging_region` |
| [224](224-hung-store-write-keeps-leader.md) | fixed | stall | A leader whose store writes hang keeps leading, and health stays green. | `logdelay_leader_hangs_in_store_write` |
| [225](225-stalled-point-fills-relay-disks.md) | fixed | stall | During a long catch-up the relays fill their disks, and the region never resumes. | `readpoint_stalled_point_fills_relay_disks` |
| [226](226-replica-abandoned-on-empty-disk.md) | fixed | stall | Caused by the fix of 88: after two short peaks of disk usage, a replica stays abandoned. | `rebuild_abandoned_on_empty_disk` |
| [227](227-load-omits-settings-of-rebuild.md) | fixed | wrong | With a backup from during a rebuild, `load` omits that rebuild's settings. | `operator_load_omits_settings_of_rebuild` |
| [228](228-filter-path-and-explain-outlast-timeout.md) | fixed | stall | `filter_path` and `_explain` outlast their timeout and their client, and bulks fail meanwhile. | `stress_requests_outlast_timeout` `stress_filter_path_outlasts_timeout` |
| [229](229-search-parsing-exhausts-heap.md) | fixed | crash | Parsing one search exhausts a gateway's heap. | `stress_search_parsing_exhausts_heap` |
| [230](230-delete-by-query-ignores-new-field.md) | fixed | loss | Caused by the fix of 103: in a region that has not switched, `_delete_by_query` takes an acknowledged new field for absent. | `rebuild_delete_by_query_ignores_new_field` `rebuild_delete_by_query_ignores_new_field --in-place` `rebuild_hidden_field_ends_added_field_check` |
| [231](231-unindexed-field-taken-for-absent.md) | fixed | loss | `ignore_unmapped`, and `exists` on a stored or nested field, take an unindexed field for absent. | ApiRegressionIT |
| [232](232-later-rebuild-loses-rollback.md) | fixed | promise | A rebuild that starts during a cut loses a canary's rollback. | `rebuild_later_rebuild_loses_rollback` `rebuild_later_rebuild_loses_rollback --failed` `rebuild_later_rebuild_loses_rollback --automatic` |
| [233](233-no-relay-shown-as-taking-over.md) | fixed | promise | With two dead relays and a lagging survivor, `cluster nodes` names no relay as taking over. | `operator_dead_relays_with_lagging_survivor` |
| [234](234-restarted-leader-lacks-receipt.md) | fixed | promise | A write fails at a change of leader if the next leader has restarted since it was sent. | `logfaults_restarted_leader_lacks_receipt` `logfaults_restarted_leader_lacks_receipt --wipe` |
| [235](235-slow-raft-close-stops-writes.md) | fixed | stall | Reopening the log takes 6 s longer while a Raft port is cut. | `partition_raft_close_stops_writes` |
| [236](236-blocked-sequencer-keeps-leader.md) | fixed | stall | A leader whose sequencer thread is blocked keeps leading. | `partition_blocked_transport_thread --thread=home-sequencer` |
| [237](237-slow-route-loses-leader.md) | fixed | stall | On a route home that is slower than 2 s, a gateway forgets the leader every second. | `history_slow_route_loses_leader` |
| [238](238-stuck-relay-hides-route-home.md) | fixed | stall | In a region that is fed through another, one stuck relay makes a gateway refuse all writes. | `partition_stuck_relay_hides_route_home` |
| [239](239-export-from-region-with-shorter-log.md) | fixed | loss | An export omits writes that another region with the same watermark holds. | `operator_export_from_region_with_shorter_log` † |
| [240](240-blocked-apply-keeps-writes.md) | fixed | stall | A former leader whose apply is blocked keeps writes until they fail. | `logdelay_blocked_apply_keeps_writes` |
| [241](241-jump-inflates-capacity.md) | fixed | promise | Caused by the fix of 26: after a region has replayed a jump of positions, no burst to it is bounded. | `flow_jump_inflates_region_capacity` † |
| [242](242-rebuild-drops-values-unconfirmed.md) | fixed | wrong | A rebuild empties a field without confirmation, by `ignore_above`, `null_value` or `ignore_malformed`. | MappingChangesTest, RebuildTest |
| [243](243-null-bound-of-range.md) | fixed | wrong | A null bound beside another bound of a `range` query differs from OpenSearch. | ApiRegressionIT |
| [244](244-collapse-by-field-named-score.md) | fixed | wrong | `collapse` by a field named `_score` returns one group. | ApiRegressionIT |
| [245](245-sub-aggregation-named-key.md) | fixed | promise | A sub-aggregation named `key` or `doc_count` beside `top_hits` gets 500. | ApiRegressionIT |
| [246](246-wiped-copy-stalls-other-indexes.md) | fixed | stall | An only copy that loses its disk during a cut stops every other index for its whole replay. | `readpoint_wiped_copy_stalls_other_indexes` |
| [247](247-local-rebuild-ignores-moved-copy.md) | fixed | promise | A local rebuild reads from home although a moved only copy still serves. | `rebuild_ignores_moved_copy` |
| [248](248-exact-shard-fills-relay-disks.md) | fixed | stall | With a second index, a long catch-up still fills the relays' disks, and never ends. | `readpoint_exact_shard_fills_relay_disks` |
| [249](249-export-misses-late-definition.md) | fixed | wrong | `export` omits the changes of definitions beyond a stalled read point. | `operator_export_misses_late_definition` † |
| [250](250-rollback-loses-added-region.md) | fixed | wrong | A region that a rolled-back home does not know meets `min_watermark` with the lost history. | `operator_min_watermark_after_rollback --added-region` |
| [251](251-home-reboot-blocks-region.md) | fixed | stall | Caused by the fix of 208: after a reboot of home, one dead relay stops a region's reads. | `readpoint_dead_relay_after_home_power_loss` `readpoint_home_reboot_blocks_region` `readpoint_home_reboot_blocks_region --expired` `readpoint_home_reboot_blocks_region --two-regions` |
| [253](253-load-reverts-canary-settings.md) | fixed | wrong | The export of a region that has not switched makes `load` revert a canary's settings. | `operator_load_reverts_canary_settings` |
| [254](254-unmarked-rollback.md) | fixed | wrong | As 208, if the rolled-back home's first leader restarts before its election. | `readpoint_unmarked_rollback` `readpoint_unmarked_rollback --two-regions` |
| [255](255-hung-follower-becomes-leader.md) | fixed | stall | A leader hands over to a follower whose store hangs. | `logdelay_hung_follower_becomes_leader` |
| [256](256-delete-by-query-ignores-widened-field.md) | fixed | loss | A gap in the fix of 230: `_delete_by_query` misses values that the newer generation adds to an existing field. | AddedFieldTest |
| [257](257-evicted-receipt-fails-write.md) | open | promise | A write fails at a change of leader if later receipts have displaced its own. Remaining: the outcome is unknown once home has discarded the result, beyond 32 MiB. | none; fixed part: `logfaults_restarted_leader_lacks_receipt --evicted` `logfaults_restarted_leader_lacks_receipt --evicted --restarted` |
| [258](258-green-gateway-refuses-writes.md) | fixed | promise | Just after a cut, a green gateway refuses writes. | `region_write_refused_after_heal` † |
| [259](259-delete-by-query-precedes-cutover-record.md) | fixed | loss | A gap in the fix of 230: right after `PUT _mapping` or a rollback, `_delete_by_query` takes the field for absent. | `rebuild_delete_by_query_precedes_cutover_record` † |
| [260](260-delete-by-query-ignores-widened-type.md) | fixed | loss | A gap in the fix of 256: `_delete_by_query` misses the values that a wider type adds. | AddedFieldTest |
| [261](261-aborted-rebuild-loses-strict-rollback.md) | fixed | promise | A gap in the fix of 232: an aborted rebuild loses the rollback of a canary that adds a field under `dynamic: strict`. | `rebuild_aborted_rebuild_loses_strict_rollback` |
| [262](262-load-misreads-dates.md) | fixed | wrong | `load` swaps day and month despite `--date-format`, and takes compact dates for epoch milliseconds. | DocumentReaderTest |
| [263](263-load-ignores-added-field.md) | fixed | wrong | Through a region that has not switched, `load` leaves a new numeric field unconverted. | `clients_load_ignores_added_field` |
| [264](264-put-mapping-hides-failure.md) | fixed | promise | `PUT _mapping` returns 200 after its timeout although its rebuild has failed. | `rebuild_put_mapping_hides_failure` |
| [265](265-late-delete-behind-proxy.md) | fixed | loss | A `DELETE /index` on an open connection to a paused gateway deletes the recreated index. | `rebuild_late_delete_behind_proxy` |
| [266](266-repeated-hour-and-filter-path.md) | fixed | wrong | A repeated local time in `Europe/London`, and an excluding `filter_path`, differ from OpenSearch. | ApiRegressionIT |
| [267](267-coalesced-expensive-update.md) | fixed | promise | Single writes wait for another client's small update of an expensive document. | `stress_request_delays_single_writes update` † |
| [268](268-field-patterns-exhaust-heap.md) | fixed | crash | Field patterns expand to millions of clauses, and exhaust a gateway's heap. | `stress_field_patterns_exhaust_heap` |
| [269](269-lagging-node-leads-after-rollback.md) | fixed | wrong | A log node that never restarted leads after a rollback of the others: a lost history meets `min_watermark`, or a deleted document is back. | `homelog_lagging_node_leads_after_rollback` `homelog_lagging_node_leads_after_rollback --forced` `homelog_lagging_node_leads_after_rollback --relays` `homelog_lagging_node_leads_after_rollback --two-regions` |
| [270](270-abandoned-leader-excludes-restored-node.md) | fixed | stall | Caused by the fix of 128: the leader of an abandoned history excludes a restored log node. | `operator_abandoned_leader_excludes_restored_node` |
| [271](271-stalled-stores-rotate-leadership.md) | fixed | stall | Caused by the fix of 224: while every store stalls, leadership rotates and writes stop. | `logdelay_every_store_stalls` |
| [272](272-higher-term-blocks-rejoin.md) | fixed | stall | With one of five log nodes dead, a node with a later term than the leader stays out. | `homelog_higher_term_blocks_rejoin` |
| [273](273-high-level-create-refused.md) | fixed | promise | The high-level client can neither create a document nor update one conditionally. | `clients_high_level_create_refused` |
| [274](274-isolated-gateway-refuses-writes.md) | fixed | promise | A gap in the fix of 258: just after its own isolation, a green gateway refuses writes. | `partition_isolated_gateway_refuses_writes` † |
| [275](275-lost-tick-published-after-restore.md) | fixed | stall | Two relays that followed a restored home published a lost tick, and their region answered 503 until a re-seed. | `readpoint_lost_tick_published_after_restore` |
| [276](276-replaying-shard-lifts-flow-control.md) | fixed | promise | One replaying shard lifts flow control for the other indexes of its region. | `flow_replaying_shard_lifts_limit` |
| [277](277-stream-stalls-after-source-reboot.md) | fixed | stall | A stream stalls after a quick reboot of its source. Shown only in the simulation. | none |
| [278](278-power-loss-after-reseed.md) | fixed | stall | A power loss just after a re-seed arrived stopped a cut-off region's reads. | none |
| [279](279-export-skips-gap-in-longest-log.md) | fixed | loss | `export` skips a gap in the longest log, although a shorter one has those records. | `operator_export_skips_gap_in_longest_log` |
| [280](280-large-inputs-occupy-node.md) | fixed | stall | Megabytes of date math or `mapping` rules, or date formats with hundreds of alternatives, occupy a node for seconds. | `stress_large_inputs_outlast_timeout` |
| [281](281-three-seeds-fail.md) | fixed | stall | No request reached a drained log node that still led. | none |

## Found in 0.3.0 or since

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [282](282-late-delete-destroys-recreated-index.md) | fixed | loss | A delayed `DELETE /index` deletes the recreated index, and its restore omits the aliases. | CatalogChangeResendTest, HttpServerTest, DocumentStoreTest, DeletedIndexTest, RebuildIT |
| [283](283-delete-by-query-follows-moved-alias.md) | fixed | loss | A gap in the fix of 259: `_delete_by_query` through a moved alias empties the wrong index. | none |
| [284](284-delete-by-query-ignores-changed-analysis.md) | fixed | loss | A gap in the fix of 256: `_delete_by_query` deletes by the old analysis in a region that awaits its cutover. | none |
| [285](285-update-consumes-external-version.md) | open | wrong | A counter update consumes the database's next version, so the sale's delete gets 409. Remaining: a document that 0.3.0 updated without a version can still refuse the database's next versions with 409. | `upgrade_earlier_updates_block_versioned_delete`; fixed part: FeedReplayTest, WriteRulesTest |
| [286](286-replay-revives-listing.md) | fixed | wrong | A replayed upsert or update outranks the versioned write or delete after it. | FeedReplayTest WriteRulesTest |
| [287](287-write-before-load-revives-deleted-document.md) | fixed | loss | After a restore, one update before `load` revives a deleted document. | none |
| [288](288-update-keeps-other-spelling.md) | open | wrong | An update with another spelling of a path keeps the old value. Remaining: an unmapped dotted key stays if its parent is cleared while already null beside another change, gets an array or an object of a script, or if either key is hidden. | none; fixed part: PartialUpdateTest |
| [289](289-update-merges-geo-point.md) | fixed | wrong | An update merges a geo point like an object. | PartialUpdateTest |
| [290](290-flushed-store-loses-rollback-mark.md) | fixed | wrong | A rollback loses its mark if the store is flushed before the first epoch, and a deleted document is back. | HomeRoleTest |
| [291](291-generation-reveals-hidden-field.md) | fixed | leak | A preview, a rollback, a region that awaits its cutover, or one of five kinds of rebuild reveals a hidden field. | HiddenFieldsTest, RebuildTest, DefinitionUpdateTest |
| [292](292-extreme-value-fails-histogram.md) | fixed | promise | One extreme number or date fails every search with a histogram. | none |
| [293](293-election-races-with-vote.md) | fixed | loss | An election can overwrite a stored vote, or win after it has ended. | ElectionLockTest |
| [294](294-skipped-writes-are-silent.md) | fixed | wrong | `skip_writes_to_deleted` silently drops the edits of a feed that sends a delete and an upsert. | ApiContractIT |
| [295](295-export-reads-log-of-restored-history.md) | fixed | loss | An export takes its end from a log of the restored history. | none |
| [296](296-min-watermark-met-by-lost-history.md) | open | wrong | A region meets `min_watermark` without its write, after a restore or in a lost history. Remaining: a cut-off region meets a bare number that both histories have used, which needs a clock that went back. | FreshnessDemandTest; fixed part: `operator_min_watermark_met_by_lost_history --clock-set-back` `operator_min_watermark_met_by_lost_history --clock-set-back --epoch` `core_restore_lowers_seq_no` |
| [297](297-old-relay-disk-vouches-for-rollback.md) | open | wrong | A lagging relay and one on an old disk follow a rolled-back home. Remaining: a region in which no reachable relay, index node or running gateway knows the lost writes follows the new history without a re-seed. | ServedHistoryTest; fixed part: RestoredHomeTest, ServedHistoryTest, `readpoint_gateway_follows_restored_history` `readpoint_gateway_follows_restored_history --exported` |
| [298](298-emptied-nodes-start-new-history.md) | fixed | wrong | Emptied log nodes with an outdated `cluster.yaml` start a new history. | `operator_emptied_nodes_with_outdated_config --paused` |
| [299](299-write-after-lost-disks-revives-document.md) | fixed | loss | After emptied or rolled-back log disks, a write before `load` revives a deleted document, or wins over a lost update. | LostWriteDetectorTest, DocumentHistoryTest, LogNodeExportTest; `operator_rollback_without_hold_loses_update` |
| [300](300-slow-leader-stays-leader.md) | fixed | promise | A slow leader stays leader. | LeadershipPolicyTest, NodeFailureIT |
| [301](301-batch-job-delays-sales.md) | fixed | promise | A batch job delays deletes by seconds and starves searches. | none |
| [302](302-wan-bytes-jump.md) | fixed | promise | `wan_bytes` jumps after a change of leader. | RegionMonitorTest |
| [303](303-slow-source-keeps-its-subscribers.md) | fixed | promise | One slow log node or relay lets a region's lag grow without bound, also beside a dead one. | SlowNodeTest |
| [304](304-log-node-that-sends-slowly.md) | open | promise | A log node that only sends slowly keeps its WAN streams. Remaining: so does one that is slow only towards other regions, or alone in its region. | SlowNodeTest; fixed part: SlowNodeTest |
| [329](329-floor-from-another-history.md) | fixed | wrong | A relay takes its floor from a rolled-back home, and the watermark falls. | HomeFloorTest |
| [330](330-late-clock-gives-no-rollback-mark.md) | fixed | wrong | A rollback gets no mark if the clock is behind the last term. | HomeRoleTest |
| [331](331-lost-point-published-after-entry.md) | fixed | wrong | Two relays serve the lost history after the third has left it; after a disk loss, the region changes its history. | HomeFloorTest |
| [332](332-deletion-passes-later-cutover.md) | fixed | stall | The deletion of one index moved the read point past another's later cutover to a lost shard. | none |
| [340](340-partial-point-erases-location.md) | fixed | loss | An update of a part of a geo point erases the location. | PartialUpdateTest |
| [341](341-null-erases-longer-key.md) | fixed | loss | A null for the unmapped key `9` erases the key `9.5`. | PartialUpdateTest |
| [350](350-reseed-before-load-revives-deleted-document.md) | fixed | promise | Between a re-seed and `load`, every region serves deleted documents and fields that were hidden. | WriteHoldReadTest |
| [351](351-load-omits-alias-of-restored-index.md) | fixed | loss | `load` ends the write hold without the alias of a restored index. | none |
| [370](370-epoch-met-without-write.md) | fixed | wrong | A `min_watermark` with an epoch is met by a history that has lost its write. | FreshnessDemandTest |
| [371](371-drain-of-live-relay-ends-wait.md) | fixed | wrong | After a rollback of home, the drain of a live relay ends the wait for a dead one. | HomeFloorTest |
| [372](372-health-omits-bootstrap.md) | fixed | usability | Before the bootstrap, health points to an upgrade. | GatewayRoleTest |
| [373](373-point-passes-cutover-after-deletion.md) | fixed | stall | For an index with a lost shard, the read point passes another index's cutover to a lost shard, and both answer 503. | RecoveryScenarioTest |
| [400](400-failed-write-ends-loss-detection.md) | fixed | wrong | A failed write ends the detection of lost writes, so no hold begins. | LostWriteDetectorTest |
| [401](401-hold-returns-after-resume-writes.md) | fixed | stall | After `resume-writes` and before the re-seed, a power loss of home begins a new write hold. | ServedHistoryTest |
| [406](406-refresh-succeeds-for-lost-write.md) | fixed | wrong | `refresh` succeeds for a write that a restore has lost. | RefreshWaitTest |
| [410](410-new-paced-feed-is-throttled.md) | fixed | stall | A paced feed in large bulks that starts just before searches queue waits 10 s and gets 429. Increments that start under a new leader can stay at 500/s. | FlowControlTest |
| [541](541-reseed-forgets-new-log-nodes.md) | fixed | stall | A region never re-seeds from log nodes that its own history lacks. | `operator_restore_in_another_region` |
| [560](560-invalid-script-without-matches.md) | fixed | promise | `_update_by_query` answers 200 to an invalid script if nothing matches. | ApiContractIT |
| [680](680-new-node-counts-as-overloaded.md) | fixed | stall | A restarted gateway answers 429 without any load. | NodeLoadTest |
| [681](681-reseed-passes-cutover-for-a-deletion.md) | fixed | stall | After a gap, a deletion moves the read point past a cutover to a lost shard, whose index then answers 503. | CandidateSelectorTest, ClusterSimulationTest |
| [682](682-slow-store-reads-keep-leader.md) | fixed | stall | A leader whose disk slows only its reads keeps leading: 6.8 s of lag, and 493,362 refused writes. | DelayTrackerTest |
| [683](683-empty-replica-rebuilds-built-shard.md) | fixed | promise | An empty replica backfills a shard that a restarted peer has built. | RebuildRecoveryTest |
| [684](684-replacement-appears-complete-too-early.md) | fixed | stall | Health shows no problem while a replaced log node still votes. The loss of its successor then stops writes. | LogMembershipTest, ZonesIT † |
| [435](435-retained-snapshot-deletes-update-file.md) | fixed | stall | A retained snapshot deletes an update file of the reopened replica. | UpdateRecoveryTest |
| [445](445-boolean-copy-keyed-by-cell.md) | fixed | wrong | A filter on a boolean misses hits once its grouped copy is built. | ShardEquivalenceTest |
| [446](446-clauses-from-two-row-layouts.md) | fixed | wrong | A search tests one layout's bits in another layout's rows. | ShardEquivalenceTest |
| [455](455-voters-alternate-refusing-pre-votes.md) | fixed | stall | Two voters took turns at refusing a pre-vote. | LogRegionsIT |
| [456](456-minority-raises-its-term.md) | fixed | stall | A minority raised its term, and deposed the leader after the heal. | LogMembershipTest |
| [457](457-return-home-aborts-an-admission.md) | fixed | stall | The return of the leadership aborted the admission of a log node. | LeadershipPolicyTest |
| [465](465-outdated-export-begins-reseed.md) | fixed | loss | An outdated export ends the write hold, and the re-seed discards later writes. | ExportTargetTest RegionEvidenceTest |
| [466](466-noop-ends-loss-detection.md) | fixed | wrong | After a rollback, a `noop` prevents the write hold, so a deleted document returns. | LostWriteDetectorTest |
| [467](467-load-awaits-region-without-read-point.md) | fixed | stall | After a lost majority, `load` times out and does not end the write hold. | ExportTargetTest |
| [468](468-partial-point-erases-points-in-array.md) | fixed | loss | Under `ignore_malformed`, a partial geo point erases that part of every point in an array of objects. | DottedPathResolverTest |
| [469](469-abandoned-log-begins-write-hold.md) | fixed | stall | One log node with an abandoned disk begins a write hold. | `homelog_newer_disk_after_rollback_loses_writes` |
| [480](480-restore-resets-voting-sets.md) | fixed | stall | A restore with `--replace-topology` reset the voting sets of surviving regions. | BackupTest |
| [500](500-spares-elect-second-leader.md) | fixed | stall | After a move of home, spare log nodes with older logs elect a second leader. | LogMembershipTest |
| [501](501-second-home-is-never-fenced.md) | open | loss | An old home that is restored from before a move while cut off takes writes, which are lost. Remaining: it still does if its disks and `cluster.yaml` name no other region, or if it reaches only regions that were rolled back or have not heard of their removal (two of them, if it knows four regions or more). | TopologyGossipTest; fixed part: `homelog_old_home_restored_after_move` |
| [540](540-hidden-field-outlasts-first-cutover.md) | fixed | leak | A connected region returns a newly hidden field after another's cutover, or any region after the acknowledgement of the mapping. | `security_lagging_region_returns_hidden_field --cut`, RebuildTest, GatewayRoleTest |
| [650](650-recover-skips-region-with-log-node.md) | fixed | loss | `recover` continues without a region that has a log node and the last writes. | `operator_recover_skips_region` |
| [660](660-quantization-loses-neighbors.md) | fixed | wrong | Quantized vectors could miss almost every neighbor beside an outlier, in tight clusters, or for a short query. | VectorRecallTest |
| [661](661-position-outlasts-alias-move.md) | fixed | wrong | `_changes?after_seq_no` through a moved alias omits changes. | ChangeFeedIT |
| [662](662-rollback-exposes-hidden-change.md) | fixed | leak | After a rollback, the change feed shows a hidden value to the role `read`. | ChangeCacheTest |
| [520](520-old-disk-during-relay-replacement.md) | fixed | wrong | An old relay disk during a replacement, or a leaf relay that keeps `--force-recovery` until its promotion, lowers the watermark. | HomeFloorTest RelayReplacementTest |
| [701](701-crashed-log-node-ignores-fence.md) | open | promise | After a crash, an old log node ignores the fence of a restored home. Remaining: with late clocks and no contact between two restores, the abandoned home fences the newer one. | `operator_late_clock_fences_newer_home`; fixed part: `operator_restore_in_another_region --crash`, TopologyGossipTest |
| [702](702-export-omits-unflushed-writes.md) | fixed | loss | The export of a crashed log node omits the writes after its store's last flush. | HomeRoleTest |
| [740](740-local-start-keeps-old-jvm-options.md) | fixed | crash | `local start` halts a node of a cluster that 0.3.0 started. | none |
| [760](760-disk-passes-as-tmpfs.md) | fixed | loss | A disk that is mounted over a container's `/dev/shm` passes as a tmpfs. | `operator_container_restart_stops_service` |
| [761](761-ready-before-recovery.md) | fixed | promise | `/_ready` is 200 before the node has recovered. | GatewayRoleTest |
| [762](762-hibernate-search-does-not-boot.md) | fixed | promise | Hibernate Search does not boot. | IndexExpressionTest, IndexConditionTest, ClientExamplesIT |
| [780](780-recover-deletes-new-index.md) | fixed | loss | Given a backup of the recovered home, `recover` deletes an index that was created there. | `operator_recover_deletes_new_index` |
| [820](820-rebuild-causes-refusals.md) | fixed | promise | A rebuild makes a busy region refuse searches. | CpuSchedulerTest, OverloadTest |
| [821](821-rebuild-leaves-cores-idle.md) | open | promise | A rebuild takes many minutes beside idle cores. Remaining: seven minutes or more at the regional peak, because one node indexes each shard. | `rebuild_leaves_copies_idle`; fixed part: ParallelLoadTest, CpuSchedulerTest |
| [800](800-value-count-selects-from-empty-sample.md) | fixed | promise | Every `value_count` aggregation gets 400. | SearchPageTest |
| [801](801-weekly-count-differs-from-opensearch.md) | fixed | wrong | No bug of Tidemark: one weekly count differed from OpenSearch's, which was wrong. | none |
| [822](822-rebuilt-shard-stays-unmerged.md) | fixed | promise | A rebuilt shard cuts over unmerged, and searches get 429 for minutes. | FinalMergeTest |
| [840](840-icu-filter-reorders-marks-without-limit.md) | fixed | stall | An ICU token filter takes over 30 s for one document. |  |
| [841](841-icu-transform-undercharges-ideographs.md) | fixed | stall | `icu_transform` is charged too few steps for Han text. |  |
| [842](842-more-like-this-ignores-exhausted-budget.md) | fixed | wrong | `more_like_this` finds nothing for a document with millions of values. |  |
| [843](843-aggregation-named-more-like-this.md) | fixed | promise | An aggregation named `more_like_this` cannot contain that query. |  |
| [844](844-nested-object-ignores-deadline.md) | fixed | stall | A `nested` query does not check its deadline within an object. |  |
| [860](860-old-and-empty-relay-disks.md) | open | wrong | A lost region returns with two old or empty relay disks, and its watermark falls. Remaining: it still falls if no index node or running gateway knows the later point, and home is unreachable for 15 s, has another history, or had no report of it and holds writes or has removed the region. | `readpoint_old_and_empty_relay_disks`; fixed part: `readpoint_old_and_empty_relay_disks --connected` `readpoint_old_and_empty_relay_disks --connected --both-old` `readpoint_old_and_empty_relay_disks --connected --unreported` `readpoint_old_and_empty_relay_disks --running-gateway` |

## Found in 0.4.0 or since

| bug | status | class | what happens | scripts |
| --- | --- | --- | --- | --- |
| [870](870-update-gives-rank-feature-two-values.md) | fixed | loss | An update gives a `rank_feature` a second value. The document leaves every search, and a delete by query removes it. | PartialUpdateTest, UpdateShortcutTest |
| [871](871-standard-analyzer-changes-in-place.md) | fixed | loss | Defining an analyzer named `standard` changes the index analyzer in place. Searches miss earlier documents, and a delete by query removes them. | DefinitionUpdateTest, IndexingVersionTest |
| [872](872-template-copy-skips-nested.md) | fixed | loss | A template's `copy_to` skips unmapped fields inside `nested`, with the same two effects. | NestedQueryTest, NestedMappingTest, MappingChangesTest |
| [873](873-stale-match-ignores-copied-field.md) | fixed | loss | In a lagging region, a delete by query removes a document whose price no longer matches. | UpdateShortcutTest |
| [874](874-removed-canary-revives-strict.md) | fixed | wrong | After an aborted canary whose region was removed, a field that is added in place misses saved documents. | CanaryRegionTest |
| [875](875-zero-weight-function-drops-hits.md) | fixed | wrong | `function_score` with a weight of 0 omits its best hits. | RankingTest |
| [876](876-noop-drops-precise-number.md) | fixed | loss | A change beyond a double's precision gets `noop`, also in a `long` or `keyword`. | PartialUpdateTest, SourceMergerTest, UpdateShortcutTest |
| [877](877-merge-ignores-nested-mapping.md) | fixed | wrong | The merge takes paths inside `nested` for unmapped: points are erased, and a cleared value still matches. | PartialUpdateTest, UpdateShortcutTest |
| [878](878-object-erases-geo-point.md) | fixed | wrong | `{}` or an unknown key erases a geo point. | PartialUpdateTest, UpdateShortcutTest |
| [879](879-increment-overflows-derived-field.md) | fixed | wrong | An increment overflows a nested field, multi-field or copy target, and gets 200. | ScriptedUpdateTest, UpdateShortcutTest |
| [880](880-replay-keeps-outdated-content.md) | open | loss | A replayed feed of partial updates turns `sold` back into `open`. Remaining: a feed without external versions whose replayed update exceeds a limit, or meets a value of another shape. | `writes_unversioned_replay_keeps_outdated_content` PartialUpdateTest; fixed part: `writes_unversioned_replay_keeps_outdated_content --partial-point` `writes_unversioned_replay_keeps_outdated_content --cleared-object` FeedReplayTest |
| [881](881-bulk-executes-after-429.md) | fixed | wrong | A bulk refuses an item with 429 and saves a later one, so the documented retry revives a deleted listing. | BulkRefusalOrderTest |
| [882](882-corrupt-update-file-is-served.md) | fixed | wrong | A flipped bit in an update file gives a wrong price with status 200. Zeros give the price from before every update. | CorruptReadTest |
| [883](883-writer-trusts-block-for-a-second.md) | fixed | wrong | Without searches, a replica trusts a block for 1 s, not 10 ms, and loses a delete for good. | CorruptReadTest |
| [884](884-knn-write-by-query-exceeds-k.md) | fixed | wrong | A write by query with `k: 1500` writes 1,000 to 2,500 documents. | NeighborConsistencyTest |
| [885](885-knn-subsearches-mix-replicas.md) | fixed | wrong | One response has empty `inner_hits`, short pages, and totals that contradict its buckets. | NeighborConsistencyTest |
| [886](886-hybrid-filter-applies-after-knn.md) | fixed | wrong | The filter of `hybrid` applies after `knn`, and leaves 0 of 5 hits. | NeighborConsistencyTest |
| [887](887-scaled-histogram-shifts-ratings.md) | fixed | wrong | A histogram of ratings as `scaled_float` has 18 of 41 buckets wrong. | RankingTest |
| [888](888-rescore-pages-repeat-hits.md) | fixed | wrong | When `rescore` lowers scores, every page has the same hits. | RankingTest |
| [889](889-stop-word-synonym-hides-title.md) | fixed | wrong | A synonym that begins with a stop word hides the titles with its own words. | PhraseGraphTest |
| [890](890-day-range-at-midnight-change.md) | fixed | wrong | A local day's range is off by an hour where clocks change at midnight. | LocalDayRangeTest |
| [891](891-nested-highlight-omitted.md) | fixed | wrong | Highlights of a `nested` query are omitted without an error. | NestedScoreTest |
| [892](892-nested-scores-differ.md) | fixed | wrong | `nested` scores a repeated term once, and an unindexed boolean by BM25. | NestedScoreTest |
| [893](893-recover-trusts-first-report.md) | fixed | loss | `recover` ends the hold without an export, and exits with 0, if the region with the later writes reconnects meanwhile. | RegionEvidenceTest |
| [894](894-recover-ignores-added-region.md) | fixed | loss | It does so too if the surviving region is newer than the backup. | RegionEvidenceTest |
| [895](895-newer-export-loses-during-hold.md) | fixed | loss | During a hold, an older export's rows win over a newer one's. | ExportTargetTest |
| [896](896-log-export-stops-at-corrupt-entry.md) | fixed | loss | `export --data-dir` ends at a corrupt entry with exit code 0, and lacks 16 of 20 writes. | HomeRoleTest |
| [897](897-replaced-home-serves-backup.md) | fixed | wrong | After the documented restore, home's region serves deleted listings as fresh for the whole hold. | WriteHoldReadTest, CandidateSelectorTest, BackupIT |
| [898](898-recover-omits-deleted-indexes.md) | fixed | loss | Deleted indexes lose their later writes or vanish, and a purged one returns. | LogNodeExportTest, CatalogRecoveryTest, ExportTargetTest, BackupIT |
| [899](899-recover-reverts-canary-region.md) | fixed | leak | A canary region reverts, and returns its hidden field. | CatalogRecoveryTest |
| [900](900-export-lacks-indexing-version.md) | fixed | loss | The indexing version is not exported: saved documents are rejected, or a rebuild is silently undone. | CatalogRecoveryTest |
| [901](901-recover-fails-after-in-place-change.md) | fixed | stall | After a synonym edit or a new field, `recover` fails, and all writes stay refused. | CatalogRecoveryTest, BackupIT |
| [902](902-recover-refused-in-old-region.md) | fixed | stall | It fails through every region, with a false reason, while the survivor runs 0.3.0. | RecoverCommandTest |
| [903](903-load-keeps-removed-threshold.md) | fixed | promise | A removed slow log threshold returns. | ExportTargetTest |
| [904](904-fence-takes-only-direct-link.md) | fixed | loss | The fence takes only the direct link, so an old home that reconnects through a third region keeps confirming writes. | TopologyGossipTest, LogMembershipTest |
| [905](905-two-homes-lose-saved-update.md) | fixed | loss | Both homes confirm writes during the cut, and `load` rejects the old home's `sold`. | LogNodeExportTest, DocumentHistoryTest, BackupIT; `operator_two_homes_lose_saved_update` |
| [906](906-newer-index-loses-identity.md) | fixed | loss | An index that is newer than the backup loses its identity: a delete is lost, or two indexes merge. | CatalogRecoveryTest, ExportTargetTest |
| [907](907-restarted-old-home-never-rejoins.md) | fixed | stall | An old home that restarts during the cut never joins the new one. | TopologyGossipTest |
| [908](908-pipeline-skips-changes.md) | fixed | loss | The documented `tidemark changes` pipeline skips 280 of 300 deletes after a stop. | `changes_pipeline_crash_skips_changes` ChangesCommandTest, ChangeFeedIT |
| [909](909-listing-restart-misses-deletes.md) | fixed | wrong | A restart or a cutover during `--from-start` misses deletes for good. | `changes_from_start_restart_misses_deletes` ChangeFeedIT |
| [910](910-hidden-field-change-keeps-cursor.md) | fixed | wrong | After a hidden field is shown again, a consumer keeps its old value, and gets no 410. So it does after an abort. | ChangeFeedIT |
| [911](911-trigger-inverts-changes.md) | fixed | wrong | The PostgreSQL trigger inverts two changes of one statement, so a sold listing stays on sale. | ClientExamplesIT |
| [912](912-load-ignores-number-format.md) | fixed | wrong | `load` indexes the `scaled_float` price `1.250` as 1.25 under `--decimal-separator comma`. | SourceConverterTest |
| [913](913-load-ignores-date-options.md) | fixed | wrong | `load` ignores its date options if the mapping has a `format`: `20240131` becomes 1970. | SourceConverterTest |
| [914](914-changes-alters-surrogate.md) | fixed | wrong | `tidemark changes` prints `?` for an unpaired surrogate. | ChangeFeedIT |
| [915](915-migration-rounds-null-value.md) | fixed | wrong | The migration guide rounds a large `null_value`. | MigrationGuideTest |
| [916](916-rejected-row-blocks-outbox.md) | fixed | stall | One rejected row stops the PostgreSQL feed for good. | ClientExamplesIT |
| [917](917-listing-refuses-large-documents.md) | fixed | promise | `--from-start` cannot print documents of 60 kB. | ChangeFeedIT |
| [918](918-disk-replacement-shortens-retention.md) | fixed | promise | Replacing the relays' disks one at a time expires cursors within retention. | RetainedLogCopyTest, ReadinessMonitorTest, RelayLogReadTest |
| [919](919-distance-sort-refuses-ignore-unmapped.md) | fixed | promise | Hibernate's sort by distance gets 400. | SortValuesTest |
| [920](920-revoked-key-waiting-write.md) | fixed | loss | A write or `DELETE /index` that waits for a leader executes over 10 s after its key's revocation. | RoutingHomeClientTest, CatalogChangeResendTest, WriteForwarderTest, BulkRefusalOrderTest, WriteLeaseTest |
| [921](921-template-copies-hidden-field.md) | fixed | leak | A template's `copy_to` gives a `read` key a hidden, unmapped field. | HiddenFieldsTest, RebuildTest |
| [922](922-script-error-reveals-hidden-number.md) | fixed | leak | Script errors give a `write` key the exact value of a hidden number. The status of an increment, the change feed and a repeated write confirm guesses. | ScriptedUpdateTest, UpdateRoleTest |
| [923](923-removed-node-keeps-access.md) | open | leak | A removed node's certificate keeps full access. Remaining: after a restore, until they are removed again, for the log nodes without which the restored home has no majority, and for the voting relays of a region that has since lost two of them or was removed. | CatalogRecoveryTest; fixed part: `security_removed_node_keeps_access`, `security_restore_returns_access_to_removed_node`, MembershipTest, RestoredRevocationTest, TransportTlsTest, RaftTlsTest |
| [924](924-empty-key-file-revokes-keys.md) | open | stall | An `api-keys.txt` that is empty or partial during a copy revokes keys. Remaining: a copy that pauses for over 1 s, of a file without the comment lines that `init` now writes. | KeyReloadTest |
| [925](925-errors-repeat-control-characters.md) | fixed | promise | Commands print control characters of their input, and echo a key in a refused `--url`. | ErrorOutputTest DocumentOutputTest |
| [926](926-distinct-terms-crash-loop.md) | fixed | crash | Saved documents with many distinct terms end every node, again at each restart. | OversizedBuffersTest |
| [927](927-nested-tokens-crash-loop.md) | fixed | crash | So do saved documents with many nested tokens. | OversizedBuffersTest |
| [928](928-nested-clauses-exhaust-heap.md) | fixed | crash | One search with many `nested` clauses ends index nodes, also with 4 GB. | NestedMemoryTest |
| [929](929-nested-terms-exhaust-heap.md) | fixed | crash | `terms` inside `nested` builds a hash set for each shard. | NestedMemoryTest |
| [930](930-more-like-this-exhausts-heap.md) | fixed | crash | `more_like_this` keeps every candidate term for each shard. | TermExpansionsTest |
| [931](931-consumers-exhaust-heap.md) | fixed | crash | 200 consumers at different positions of the feed end a gateway's node. | ChangeCacheMemoryTest |
| [932](932-response-cache-retains-definitions.md) | fixed | crash | The response cache leaks one definition per catalog change. | ResponseCacheTest |
| [933](933-stalled-point-retains-catalogs.md) | fixed | crash | Catalog changes during a stalled read point end a voting relay, again at a restart. | RegisterStoreTest |
| [934](934-json-keys-exhaust-heap.md) | fixed | crash | Long, distinct JSON keys stay in Jackson's symbol table, and end gateways or log nodes. | NameBoundedJsonFactoryTest |
| [935](935-attribute-path-scan-stalls-writes.md) | fixed | stall | One update of a dotted counter stops all writes for 27 s. | AttributePatchTest |
| [936](936-script-statements-stall-writes.md) | fixed | stall | Scripts of 32 statements on a large document stop them for 10 s. | ExpensiveWriteTest |
| [937](937-synonym-change-blocks-transport.md) | fixed | stall | The first search after a synonym edit compiles on the transport's thread, and the node counts as down. | `stress_synonym_change_blocks_transport` |
| [938](938-icu-definition-stalls-region.md) | fixed | stall | ICU sets escape the step limit, and stall every index for 14 s. | `stress_icu_definition_stalls_region` |
| [939](939-nested-patterns-outlast-timeout.md) | fixed | stall | Field patterns inside `nested` ignore the timeout. | `stress_nested_patterns_outlast_timeout` |
| [940](940-repeated-scroll-leaks-points.md) | fixed | stall | A scroll with `max_lag` leaks points in time, until the region refuses all. | RepeatedReadTest |
| [941](941-repeated-read-keeps-memory.md) | fixed | stall | An `_msearch` beside an unavailable index takes all request memory, and other clients get 429. | RepeatedReadTest |
| [942](942-cut-link-and-dead-node-elect-no-leader.md) | fixed | stall | With 2+2+1, one dead node and one cut link leave a connected majority without a leader. | LogElectionTest, `homelog_cut_link_and_dead_node_elect_no_leader` |
| [943](943-spare-with-later-term-blocks-drain.md) | fixed | stall | After a power loss, a spare or joining node has a later term, and is never admitted. | LogMembershipTest, `homelog_spare_with_later_term_blocks_drain` `homelog_joining_node_with_later_term_stays_out` |
| [944](944-failed-disk-is-never-replaced.md) | fixed | stall | A node whose disk has failed is never replaced. | FailedDiskTest, DiskProbeTest, ZonePlacementTest, `homelog_failed_disk_is_never_replaced` |
| [945](945-added-log-node-gives-home-half.md) | fixed | stall | `cluster add` turns 2+2+1 into 3+2+1, which does not survive the loss of home. | HomeMoveTest, PlacementHealthTest, `operator_added_log_node_gives_home_half` |
| [946](946-home-loss-during-replacement-blocks-move.md) | fixed | stall | After the loss of home during a replacement, `move-home` does not end. | LeaderConnectivityTest, RoutingHomeClientTest, `homelog_home_loss_during_replacement_blocks_move` |
| [947](947-split-votes-delay-failover.md) | fixed | promise | The loss of home can take over 3 s, after split votes. | MemberGuardTest, `homelog_split_votes_delay_failover` † |
| [948](948-reboot-during-cut-stops-writes.md) | open | stall | A power loss of home during a cut stops writes. 0.3.0 resumed. | `homelog_reboot_during_cut_stops_writes` |
| [949](949-index-creation-excludes-cut-off-region.md) | fixed | stall | Creating the only index raises the cluster version past a cut-off region of 0.3.0. | ClusterVersionTest |
| [950](950-unreadable-commit-state-never-heals.md) | fixed | stall | One bad sector in `commit.state` keeps a replica failed for good. | DiskErrorTest |
| [951](951-point-in-time-fails-during-move.md) | fixed | stall | Scrolls, points in time and writes by query get 503 while a shard moves. | ScrollTest, StatsRoutesTest, `region_point_in_time_fails_during_move` |
| [952](952-definition-change-blocks-restart-in-catch-up.md) | fixed | stall | After a restart in a catch-up, an index whose definition changed gets 503 until it ends. | `readpoint_definition_change_blocks_restart_in_catch_up` |
| [953](953-restore-beside-hung-disk-stalls-region.md) | fixed | stall | Restoring an index beside a hung disk stalls every index for 10 s. | `readpoint_restore_beside_hung_disk_stalls_region` |
| [954](954-power-loss-during-replacement-stops-reads.md) | fixed | stall | A cut-off region that loses power during a relay's replacement serves nothing. | `storage_power_loss_during_replacement_stops_reads` |
| [955](955-query-conflicts-with-unread-attribute.md) | fixed | promise | With four query types, an increment of an unread counter ends a write by query with 409. | QueryFieldsTest |
| [956](956-readded-region-lowers-generation.md) | fixed | promise | A region's generation falls when it is removed and added again. | CanaryRegionTest |
| [957](957-slow-log-omits-searches.md) | fixed | promise | The slow log omits every `_msearch`, and searches whose client has left. | `monitoring_slow_log_omits_searches`, GatewayRoleTest |
| [958](958-slow-searches-omit-recent.md) | fixed | promise | `/_slow_searches` is empty although a recent search was slow. | `monitoring_slow_searches_omit_recent`, SlowestSearchesTest |
| [959](959-no-leader-alert-fires-with-leader.md) | fixed | promise | The alert "every write fails" fires when one gateway dies. | `monitoring_no_leader_alert_fires_with_leader`, MonitoringIT |
| [960](960-status-page-search-fails-on-nested.md) | fixed | promise | The status page's search fails on an index with a nested field. | `monitoring_status_page_search_fails_on_nested`, MonitoringIT |
| [961](961-cancel-drain-refuses-drained-node.md) | fixed | promise | `cancel-drain` gets 400 once `drain` has returned. | HomeMoveTest, `operator_cancel_drain_refuses_drained_node` |
| [962](962-command-refuses-documented-options.md) | fixed | promise | `rebuild` refuses `--setting sort=null`, and options beside `--file`. | `rebuild_command_refuses_documented_options`, RebuildCommandTest |
| [963](963-factor-of-nested-path.md) | fixed | promise | `field_value_factor` of a `nested` path gets 500, and reads internal fields. | NestedScoreTest |
| [964](964-price-change-moves-document.md) | fixed | promise | After the upgrade, a first price change can move a document in `_doc` order. | `upgrade_price_change_moves_document` AttributeUpdateTest |
| [965](965-health-reports-version-before-reads.md) | fixed | promise | Health shows version 0.4 before that gateway accepts its features. | none: those features no longer have a gate |
| [966](966-nested-exists-omits-objects.md) | fixed | loss | `exists` of an object inside `nested` omits matches, and a delete by query removes them. | NestedQueryTest |
| [967](967-restore-revives-strict.md) | fixed | loss | Restoring an index with a held region revives `dynamic: strict` and a forbidden rollback. A delete by query then removes a non-match. | CanaryRegionTest |
| [968](968-retried-delete-removes-relisting.md) | fixed | loss | A retried versioned delete, which the manual calls safe, removes a confirmed relisting. 0.3.0 answered 409. | FeedReplayTest, WriteRulesTest |
| [969](969-query-refusal-repeats-increments.md) | fixed | wrong | `_update_by_query` says "repeat the request" after it has saved increments, and the retry doubles them. | DeleteByQueryConditionTest, DeleteByQueryTest |
| [970](970-corrupt-spill-file-is-committed.md) | fixed | wrong | A bit that changes in a spill file enters a segment for good. | SpillFileTest, CorruptReadTest |
| [971](971-recover-trusts-replaced-relays.md) | fixed | loss | And if that region has replaced its relays since the backup. | RegionEvidenceTest |
| [972](972-truncated-export-ends-hold.md) | fixed | loss | A truncated or altered export loads with exit code 0 and ends the hold: 90 of 100 sold listings return. | ExportChecksumTest, BackupIT |
| [973](973-highest-export-is-deposed-leader.md) | fixed | loss | The manual's "highest `seq_no`" selects a deposed leader's export, which lacks saved writes. | ExportChecksumTest, RegionEvidenceTest, BackupIT |
| [974](974-load-drops-external-version.md) | fixed | wrong | A load at cluster version 0.3 drops external versions, so the next `sold` gets 409. | CatalogRecoveryTest, ClusterVersionTest |
| [975](975-recover-omits-cluster-settings.md) | fixed | promise | Cluster settings revert without a message, and a region loses a copy. | CatalogRecoveryTest, RecoveryPlanTest |
| [976](976-fence-misses-added-log-nodes.md) | fixed | loss | Log nodes that are newer than the backup are never fenced, and both homes can be green. | TopologyGossipTest, LogMembershipTest |
| [977](977-load-null-row-deletes-document.md) | fixed | loss | A `load` row with `"_source": null` deletes a document that the API wrote. 0.3.0 rejected the row. | WriteRulesTest |
| [978](978-new-path-in-many-indexes-stalls-writes.md) | fixed | stall | One bulk with a new key in 200 indexes stops them for 37 s. | `stress_new_path_in_many_indexes_stalls_writes` ExpensiveWriteTest |
| [979](979-transient-read-error-deletes-commit.md) | fixed | stall | One transient read error deletes the only intact commit. | DiskErrorTest |
| [980](980-failed-sync-retried-by-second-commit.md) | fixed | stall | A second commit repeats a failed sync, and counts as durable. | DiskErrorTest |
| [981](981-lost-home-hides-received-writes.md) | open | promise | A region that loses home hides writes that it has received. | `readpoint_lost_home_hides_received_writes` |
| [982](982-query-omits-min-watermark.md) | fixed | promise | Writes by query return no `X-Tidemark-Min-Watermark`. | DeleteByQueryTest |
| [1000](1000-counter-starves-deferred-update.md) | fixed | stall | A view counter starves every other update of a listing with expensive analysis. | ExpensiveWriteTest |
| [1001](1001-setting-acknowledged-before-served.md) | fixed | promise | `PUT _settings` is acknowledged before the region serves it. | `readpoint_setting_acknowledged_before_served`, GatewayRoleTest |
| [1002](1002-month-retention-purges-after-minute.md) | fixed | loss | `deleted_retention: 1M` purges a deleted index after a minute. | MonthUnitTest |
| [1003](1003-cumulative-patch-overloads-link.md) | fixed | promise | A job of increments overloads a link, because flow control ignores the size of their records. | AttributeUpdateCostTest |
| [1010](1010-abandoned-bulk-revives-deleted.md) | fixed | loss | An abandoned bulk executes after the feed's later, confirmed delete (WriteLeaseTest, WriteContentionTest). | `feed_abandoned_bulk_revives_deleted` `feed_abandoned_bulk_revives_deleted --kill-gateway` † |
| [1011](1011-load-merges-rows-without-id.md) | fixed | loss | `load` merges the rows whose id is `NULL` or a rounded number. | SourceConverterTest |
| [1012](1012-load-rounds-numbers.md) | fixed | wrong | `load` saves rounded numbers. | SourceConverterTest |
| [1013](1013-load-moves-year-to-future.md) | fixed | wrong | `--date-format dd.MM.yy` reads 99 as 2099. | SourceConverterTest |
| [1014](1014-stop-drops-waiting-consumers.md) | fixed | promise | A stopping gateway drops a waiting request without a response. | GatewayRoleTest |
| [1015](1015-load-ignores-gzip-member.md) | fixed | loss | `load` exits with 0 after half of a damaged gzip file. | DocumentReaderTest |
| [1016](1016-repeated-page-gets-413.md) | fixed | promise | A repeated page of changes keeps its memory, and gets 413. | PageReservationTest, ChangePollTest |
| [1020](1020-recover-skips-gap-of-lagging-region.md) | fixed | loss | `recover --allow-missing-deletes` discards writes that a reachable region serves. | IndexExportTest, RegionEvidenceTest |
| [1021](1021-recover-omits-writes-during-reseed.md) | fixed | loss | `recover` omits the writes that were saved during an unfinished re-seed. | RelayTreeTest, IndexExportTest, HistoryTest |
| [1022](1022-recover-fails-during-home-backfill.md) | fixed | stall | `recover` fails while the restored home's region backfills. | RegionEvidenceTest |
| [1023](1023-recover-drops-announced-filter.md) | fixed | leak | `recover` drops a rebuild whose `_source` filter every region applies. | CatalogRecoveryTest, CanaryRegionTest |
| [1024](1024-repeated-recover-ends-hold.md) | fixed | loss | A repeated `recover` ends the hold without its exports. | RegionEvidenceTest |
| [1030](1030-unchanged-updates-stall-writes.md) | fixed | stall | A bulk of `noop` updates on a large document stops all writes. | ExpensiveWriteTest |
| [1060](1060-feed-unavailability-promises.md) | fixed | promise | `changes` does not retry a gateway at its start. | ChangesCommandTest |
| [1061](1061-load-misreads-dates.md) | fixed | wrong | `load` sends a date without separators as epoch milliseconds. | SourceConverterTest |
| [1100](1100-listed-neighbors-multiply-cpu.md) | fixed | stall | After the fix of 885, listed neighbors cost six times an exact scan. | ListedNeighborsTest, NeighborConsistencyTest, VectorSearchTest |
| [1101](1101-stored-minutes-overflow-as-months.md) | fixed | promise | After the fix of 1002, a stored retention overflows. | MonthUnitTest |
| [1102](1102-stop-word-acronym-hides-title.md) | fixed | wrong | The synonym of a stop word is required in place of the query's own word, and a synonym that is a stop word makes that word optional. | PhraseGraphTest |
| [1103](1103-scaled-histogram-fine-interval.md) | fixed | wrong | A histogram interval finer than the scale shifts values. | RankingTest HistogramKeysTest |
| [1110](1110-cleared-path-error-confirms-hidden-value.md) | fixed | leak | After the fix of 288, an error confirms a guess of a hidden value. | ScriptedUpdateTest |
| [1111](1111-dotted-key-moved-into-null.md) | fixed | loss | After the fix of 288, a dotted key that was moved into a null is erased. | PartialUpdateTest, ScriptedUpdateTest, DottedPathResolverTest |
| [1112](1112-object-assignment-refused.md) | fixed | promise | After the fix of 288, a script's assignment is refused beside a longer key. | ScriptedUpdateTest |
| [1120](1120-restored-home-resumes-rebuild.md) | fixed | leak | A restored home finishes the backup's aborted rebuild during the hold, and a hidden field returns. | `operator_restored_home_resumes_rebuild` `operator_restored_home_resumes_rebuild --finish` |
| [1121](1121-recover-keeps-ended-rebuild.md) | fixed | stall | `recover` does not repeat an abort or the deletion of a previous generation, so home rejects saved documents and the hold stays. | `operator_recover_keeps_ended_rebuild` `operator_recover_keeps_ended_rebuild --abort` |
| [1140](1140-replayed-feed-revives-deleted-across-upgrade.md) | open | wrong | Across the upgrade from 0.4.0, a replayed feed revives a deleted listing. Remaining, and argued impossible: an id that was deleted under 0.3.0, or before the next new index, rebuild or leader (WriteRulesTest). | WriteRulesTest |
| [1141](1141-stopped-consumer-outlives-lock.md) | fixed | wrong | A consumer of `changes --exec` outlives its lock. | `changes_stopped_consumer_outlives_lock` ChangesCommandTest |
| [1142](1142-trigger-needs-update-privilege.md) | fixed | wrong | After the fix of 911, the PostgreSQL trigger needs the UPDATE privilege, and records a delete under a row policy. | `postgresql_trigger_needs_update_privilege` ClientExamplesIT |
| [1143](1143-gzip-bulk-drops-later-member.md) | fixed | loss | A gzipped bulk whose later member has a damaged header gets 200 without its later items. | HttpServerTest |
| [1144](1144-accepts-rounded-copies-and-null-ids.md) | fixed | wrong | `load` saves a fraction that an integer sub-field or `copy_to` target truncates. | `load_accepts_rounded_copies_and_null_ids` SourceConverterTest |
| [1145](1145-accepts-rounded-copies-and-null-ids.md) | fixed | loss | `load` merges rows whose id is `NaN`, `Null`, `#REF!`, or `"NULL"` in NDJSON. | `load_accepts_rounded_copies_and_null_ids --ids` SourceConverterTest |
| [1150](1150-local-up-fails-during-write-hold.md) | fixed | stall | After the fix of 350, `local up` fails on a restored home that holds writes. | `operator_move_home_lowers_watermark` |
| [1200](1200-alias-move-leaks-reservation.md) | fixed | stall | An alias move leaks a document's reservation, and writes stop. | ExpensiveWriteTest |
| [1201](1201-oversized-documents-during-rebuild.md) | fixed | crash | During a rebuild, oversized nested documents exhaust a heap of 512 MB, again at each restart. | `stress_oversized_documents_during_rebuild --nested --heap 512m` OversizedBuffersTest |
| [1220](1220-second-changes-run-applies-outdated-page.md) | fixed | wrong | A second `changes` with the same cursor file leaves a deleted listing in the copy. | ChangesCommandTest |
| [1221](1221-trigger-reads-temporary-table.md) | fixed | wrong | The PostgreSQL trigger reads a session's temporary table in place of `listings`. | ClientExamplesIT |
| [1222](1222-load-reads-compact-dates-as-1970.md) | fixed | wrong | `load` saves compact dates as epoch milliseconds under a `format` with `epoch_millis`. | SourceConverterTest |
| [1223](1223-cursor-of-replaced-cluster-is-current.md) | fixed | wrong | A cursor of a cluster that was created again counts as caught up. | ChangeCursorTest |
| [1224](1224-load-drops-row-after-null-row.md) | fixed | loss | `load` drops a row that follows a null row of the same id and version. | SourceConverterTest |
| [1225](1225-load-alters-keyword-during-rebuild.md) | fixed | wrong | During a rebuild between a string and a number, `load` rewrites the text. | LoadRetryTest |
| [1226](1226-search-accepts-internal-knn-parameters.md) | fixed | promise | A client can send the internal `_neighbors` and `_exact` of `knn`. | InternalNeighborParametersTest |
| [1240](1240-derived-delete-revives-listing.md) | fixed | wrong | A delete that `--allow-missing-deletes` derives keeps the backup's external version, so a replay revives the listing. | LostDeleteTest |
| [1241](1241-recover-accepts-older-backup.md) | fixed | loss | `recover --allow-missing-deletes` accepts an older backup than the restored one, and deleted listings return. | IndexExportTest, ExportTargetTest |
| [1242](1242-added-region-misses-new-home.md) | fixed | stall | After `restore --home`, `recover` awaits a region that is newer than the backup and cannot find the new home. | RegionEvidenceTest, IndexExportTest |
| [1243](1243-abandoned-restore-fences-old-home.md) | fixed | stall | A restore in another region that is abandoned during its hold fences the intact home. | TopologyGossipTest, `operator_abandoned_restore_fences_old_home` |
| [1260](1260-recovery-removes-written-index.md) | fixed | loss | During a write hold that began late, a recovery deletes an index that clients have written since. | ExportTargetTest |
| [1261](1261-second-load-reverts-later-write.md) | fixed | loss | After a load without the directories of `recover`, the next one merges a row again over a later write. | BackupIT |
| [1280](1280-load-converts-for-rebuild-target.md) | fixed | wrong | During a rebuild from `keyword` to a number, `load` alters the text. | SourceConverterTest |
| [1281](1281-load-rejects-point-and-nested-columns.md) | fixed | promise | `load` rejects every CSV row with columns of a `geo_point` or a `nested` field. | SourceConverterTest |
| [1290](1290-limits-reveal-size-of-hidden-values.md) | open | leak | The status of an update tells a `write` key the total size of a document's hidden values, and whether some hidden keys exist. Remaining: an increment across zero shows whether a hidden integer has a fraction. | ScriptedUpdateTest |
| [1310](1310-paced-feed-stays-throttled.md) | fixed | stall | After an overload, a paced feed keeps getting 429 while searches queue. | FlowControlTest |
| [1340](1340-second-load-reverts-later-write.md) | fixed | loss | The second load that `load` advises applies a row again, over a later write. The same as 1261. | BackupIT |
| [1341](1341-restarted-region-refuses-reads-during-hold.md) | fixed | stall | Caused by the fix of 860: a region that restarts without its markers answers 503 for the whole write hold. | `readpoint_power_loss_during_hold_stops_reads` |
| [1342](1342-load-merges-into-relisted-id.md) | fixed | wrong | With `allow_recreate`, `load` merges a deleted listing's sale into the new listing with its id. | RowMergeTest, ExportTargetTest |
| [1360](1360-distant-bulk-starves-beside-deletes.md) | fixed | stall | After the fix of 1010, a distant bulk waits one round trip for each recently deleted id, and ends with 429. | WriteLeaseTest |
| [1361](1361-abandoned-edit-revives-deleted.md) | fixed | loss | An abandoned bulk of a delete and an index operation recreates a document after its confirmed delete. | WriteLeaseTest |
| [1380](1380-stats-count-recovering-replica.md) | fixed | wrong | `_stats` counts a replica that is still replaying, with every shard successful. | StatsRoutesTest |
| [1381](1381-cancelled-drain-demotes-working-member.md) | fixed | stall | `cancel-drain` makes a working member the spare, and keeps the dead successor. | LogNodeDrainTest, `homelog_cancelled_drain_demotes_working_member` |
| [1400](1400-merge-overwrites-restored-value.md) | fixed | loss | `load` silently overwrites a field that home has changed and changed back, if home has also changed another. | DocumentHistoryTest, BackupIT |
| [1401](1401-repeated-load-omits-increment.md) | fixed | loss | After a partial merge, a repeated load exits with 0 and no longer names a missing increment. | DocumentHistoryTest |
| [1421](1421-icu-string-range-ends-leader.md) | fixed | crash | An ICU set with a range of strings exhausts the leader's heap. | AnalysisComponentsTest |
| [1422](1422-feed-compiles-schema-on-transport-thread.md) | fixed | stall | The change feed compiles a changed definition on the transport's thread, and the node counts as down. | ChangePollTest |
| [1440](1440-load-drops-fields-beside-source.md) | fixed | loss | `load` silently drops the fields beside a row's `_source`, or deletes the id. | DocumentReaderTest |
| [1441](1441-synonym-filter-requires-last-word.md) | fixed | promise | With the filter `synonym`, a stop word near the end of a text makes a word of its synonym required. | PhraseGraphTest |
| [1442](1442-inner-knn-approximate-in-writes.md) | fixed | wrong | A write by query deletes a non-match if a `knn` is in the filter of another. | NeighborConsistencyTest |
| [1443](1443-status-page-search-fails-on-string-index-flag.md) | fixed | promise | The status page's search fails if a text field has `"index": "false"`, or a caret in its name. | MonitoringIT |
| [1444](1444-no-leader-alert-after-prometheus-restart.md) | fixed | promise | "Every write fails" fires beside a leader, if Prometheus starts while home's gateway is down. | MonitoringIT |
| [1460](1460-load-merges-relisting-after-equal-delete.md) | fixed | wrong | `load` merges a sale into a relisted id whose delete had an equal external version. | RowMergeTest |
| [1461](1461-load-drops-equal-increment.md) | fixed | loss | `load` drops an equal increment of a new counter, or one before a common versioned update, without naming it. | DocumentHistoryTest |
| [1462](1462-load-drops-later-delete.md) | fixed | loss | `load` drops the old home's delete of an id that was a tombstone in the base. | RowMergeTest |
| [1463](1463-load-deletes-relisting-after-rebuilt-setting.md) | fixed | loss | `load` deletes a relisting if rebuilds have set and reset `allow_recreate`. | CatalogRecoveryTest |
| [1464](1464-late-hold-recovery-unindexes-document.md) | fixed | wrong | In a late write hold, `recover` copies a mapping that saved documents do not fit, and searches omit them. | ExportTargetTest |
| [1465](1465-load-after-reseed-drops-announced-filter.md) | fixed | leak | After `reseed --before-load`, `load` exits with 0 although an applied `_source` filter is lost. | LogNodeExportTest |
| [1466](1466-recover-accepts-newer-backup.md) | fixed | wrong | `recover` accepts a newer backup than the restored one, and a purged index returns. | BackupSelectionTest, ExportTargetTest |
| [1480](1480-change-reverted-between-two-exports.md) | fixed | loss | A change that was reverted between two exports stays at home. | CatalogRecoveryTest, RecoveryPlanTest, ExportTargetTest |
| [1481](1481-recover-exempts-home-that-has-moved.md) | fixed | loss | After a move of home, `recover` does not await the backup's home. | SurvivingHistoryTest |
| [1482](1482-export-makes-old-tombstone-versioned.md) | fixed | wrong | After `export` and `load`, a tombstone of 0.3.0 refuses `_create` with 410. | LogNodeExportTest |
| [1483](1483-deleted-index-hides-silent-region.md) | fixed | loss | `load` advises `--allow-missing-writes` for a deleted index before it has checked for silent regions. | ExportTargetTest |
| [1490](1490-three-log-regions-cannot-return-to-one.md) | fixed | promise | A healthy log in three regions cannot return to one region. | HomeMoveTest |
| [1491](1491-replacement-promotes-dead-spare.md) | fixed | stall | `cluster replace` promotes a dead spare instead of the new node. | HomeMoveTest |
| [1492](1492-restore-in-log-region-needs-every-node.md) | fixed | stall | After `restore --home` in a region with log nodes, the loss of one restored node stops writes. | BackupTest, `operator_restore_in_log_region_needs_every_node` |
| [1493](1493-gateway-never-learns-restored-log-nodes.md) | fixed | stall | After `restore --home`, a gateway of a third region does not learn of the restored log nodes. | TopologyGossipTest |
| [1500](1500-reservation-delays-normal-writes.md) | fixed | stall | Normal writes wait behind a job, without a timeout, for a reserved document. | LowPriorityTest, ExpensiveWriteTest |
| [1501](1501-added-key-undoes-revocation.md) | fixed | leak | `init --add-key` can undo a concurrent revocation. | KeyFileEditorTest |
| [1510](1510-ended-generation-awaits-second-copy.md) | fixed | stall | A catch-up waits for a second copy of a generation that has ended, and holds every index. | CandidateSelectorTest |
| [1511](1511-new-index-on-hung-disk-stalls-region.md) | fixed | stall | A new index without replicas on a hung disk stalls every index of its region. | `readpoint_restore_beside_hung_disk_stalls_region --create` |
| [1512](1512-second-hold-for-one-loss.md) | fixed | stall | A second write hold begins after `recover`, if an emptied region has served a lost position. | LostWriteDetectorTest |
| [1520](1520-commits-take-whole-buffer-pool.md) | fixed | crash | At a start, each commit can keep twice the node's buffer pool on the heap. | OversizedBuffersTest |
| [1521](1521-large-document-beside-large-requests.md) | open | crash | A document at the limit on tokens, beside other large requests, exhausts a heap of 512 MB. Remaining: no node ends in the script, but one reached 476 MB; the compilation of synonyms has since halved, and is charged to no pool. | `stress_all_requests_at_limits`; fixed parts: OversizedBuffersTest, ShadowLeaderTest, HitRendererTest, LargeSearchBodyTest, FetchBudgetTest, TermTableTest, RequestBudgetTest, SynonymHeapTest |
| [1522](1522-written-paths-outgrow-catalog.md) | fixed | crash | The written paths of many indexes can outgrow a Raft entry. | WrittenPathLimitTest |
| [1523](1523-large-definitions-on-control-lane.md) | fixed | stall | Definitions and catalogs of megabytes use the lane of the heartbeats. | HomeSenderTest |
| [1524](1524-failed-handler-leaves-request-open.md) | fixed | stall | A failure in the handler of a response leaves its request without an answer. | HomeSenderTest |
| [1530](1530-load-drops-row-after-outdated-row.md) | fixed | loss | `load` drops a relisting if an outdated row lies between it and a null row of its version. | SourceConverterTest |
| [1540](1540-concurrent-load-fails-on-recreated-index.md) | fixed | promise | Beside another load, the load of a recreated index fails, and the write hold stays. | ExportTargetTest |
| [1550](1550-repeated-parameter-exhausts-heap.md) | fixed | crash | Caused by the fix of 880: two scripts with a repeated parameter exhaust the leader's heap. | ApiRegressionIT |
| [1551](1551-update-reveals-hidden-structure.md) | fixed | leak | Caused by the fixes of 880 and 1290: an update tells a `write` key of a hidden key, and of the number of hidden elements. | `security_update_reveals_hidden_structure` |
| [1552](1552-whitespace-removal-prevents-attribute-update.md) | fixed | promise | Caused by the fix of 1290: a `write` key's price change becomes a put. | `security_update_reveals_hidden_structure --whitespace` |
| [1553](1553-restricted-update-stalls-writes.md) | fixed | stall | Caused by the fix of 1290: a `write` key's update with a long array stalls all writes. | `writes_restricted_update_stalls_writes` |
| [1554](1554-assignment-and-equal-version-overwrite.md) | fixed | loss | Caused by the fixes of 880 and 285: an assignment erases a value, and an equal external version overwrites a confirmed write. | ScriptedUpdateTest, WriteRulesTest |
| [1555](1555-replay-fails-beside-unrelated-dotted-key.md) | fixed | loss | The fix of 880 does not apply to a document with any dotted key. | ApiRegressionIT |
| [1560](1560-paused-gateway-is-no-witness.md) | fixed | wrong | `recover` ignores a paused gateway that alone has served a lost write, and that gateway stops its region when it resumes. | ServedHistoryTest, RegionEvidenceTest, `readpoint_gateway_witness_is_lost` `readpoint_gateway_witness_is_lost --drain` |
| [1561](1561-gateway-restart-erases-reported-loss.md) | fixed | wrong | A gateway's restart erases a loss that it has reported. | ServedHistoryTest, `readpoint_gateway_witness_is_lost --restart` |
| [1562](1562-old-gateway-reads-within-hold.md) | fixed | wrong | A gateway of 0.4.0 serves the backup during the write hold. | VersionGateTest |
| [1570](1570-equal-delete-clears-lost-delete.md) | fixed | wrong | After `--allow-missing-deletes`, an `external_gte` delete with the backup's version lets a replay revive the listing. | LostDeleteTest |
| [1571](1571-export-advises-deleting-restored-index.md) | fixed | promise | `export --data-dir` and `load` advise deleting an index that the new home has restored. | LogNodeExportTest |
| [1572](1572-recover-names-region-without-export.md) | fixed | promise | `recover` names no step that works if only a gateway has served the lost writes. | RecoverCommandTest |
| [1573](1573-recovered-indexes-share-uuid.md) | fixed | loss | The indexes that one recovery copies have the same uuid, so after their deletion a purge removes another index. | CatalogRecoveryTest |
| [1590](1590-emptied-node-spreads-abandoned-restore.md) | fixed | stall | A node that starts empty during the hold makes an abandoned restore fence the intact home. | TopologyGossipTest, VersionGateTest, `operator_emptied_gateway_spreads_abandoned_restore` |
| [1591](1591-skipped-exports-forget-revocations.md) | fixed | leak | A restore without its exports returns access to revoked nodes. | RestoredRevocationTest, ServedHistoryTest, `security_skipped_exports_forget_revocations` |
| [1600](1600-load-drops-reverting-write.md) | fixed | loss | `load` silently drops a write of the old home that gave a field its earlier value. | DocumentHistoryTest |
| [1601](1601-load-drops-increment-before-different-versions.md) | fixed | loss | `load` silently drops an equal increment if the homes' external versions differ. | DocumentHistoryTest |
| [1602](1602-recovered-put-blocks-versioned-delete.md) | fixed | wrong | After `recover`, a document that 0.3.0 wrote after the backup refuses a delete with the database's next version. | WriteRulesTest, LogNodeExportTest, `upgrade_recovered_put_blocks_versioned_delete` `upgrade_recovered_put_blocks_versioned_delete --counter` |
| [1603](1603-repeated-load-omits-increment-after-retention.md) | fixed | loss | Once home's log lacks its increment, a repeated load no longer names the missing one. | DocumentHistoryTest |
| [1630](1630-dotted-assignment-fails-in-replay.md) | fixed | wrong | Caused by the fix of 1554: a replayed assignment to a dotted key fails on its cleared parent. | ApiRegressionIT |
| [1631](1631-assignment-reveals-hidden-elements.md) | fixed | leak | Caused by the fix of 880: an assignment tells a `write` key whether an array has hidden elements. | `security_assignment_reveals_hidden_elements` |
| [1632](1632-increment-hides-later-write.md) | fixed | loss | A counter at the same gateway lets an abandoned update replace a confirmed sale. | `writes_increment_hides_later_write` |
| [1650](1650-intact-replica-reports-failure.md) | fixed | promise | Caused by the fix of 952: an intact replica reports a failure in order to be opened again. | RecoveryTest |
| [1651](1651-restore-omits-newer-region.md) | fixed | loss | After `restore --home` into an emptied region, `recover` ends the hold without the writes of a region that joined after the backup. | RegionEvidenceTest, `operator_restore_omits_newer_region` |
| [1700](1700-noop-hides-later-write.md) | fixed | loss | An abandoned write replaces a later update that was confirmed as a no-op. | WriteLeaseTest |
| [1701](1701-replay-fails-beside-shorter-key.md) | fixed | wrong | A replayed assignment below `stock['9.5']` fails beside the key `9`, and undoes a sale. | ScriptedUpdateTest |
| [1702](1702-assignment-erases-other-spelling.md) | fixed | loss | A script erases a value that is stored under another spelling of its field's parent. | ScriptedUpdateTest |
| [1703](1703-many-paths-stall-writes.md) | fixed | stall | Updates with many long paths, in an index that hides fields, stall the writes of every index. | ScriptedUpdateTest |
| [1704](1704-absence-reported-beyond-max-lag.md) | fixed | promise | A 404 is answered with a lag above `max_lag`. | MaxLagReadTest |
| [1720](1720-log-size-reveals-hidden-value.md) | fixed | leak | A `write` key and a `read` key read a hidden value from the compressed size of the log. | ByteCountsIT, `security_log_size_reveals_hidden_value` |
| [1721](1721-updates-reveal-hidden-members.md) | open | leak | Some updates still tell a `write` key whether a hidden member exists. Remaining: the status of an assignment below a parent that `includes` omit shows whether that parent has a hidden value other than an object. | HiddenMemberTest, `security_null_reveals_hidden_elements`; fixed part: ScriptedUpdateTest |
| [1722](1722-load-swaps-columns-after-reordered-header.md) | fixed | wrong | `load` saves swapped columns after a repeated header in another order. | DocumentReaderTest |
| [1723](1723-no-leader-alert-at-default-interval.md) | fixed | promise | "Every write fails" fires beside a leader at Prometheus's default `scrape_interval`. | MonitoringIT, `monitoring_no_leader_alert_at_default_interval` |
| [1724](1724-bulk-helper-times-out-beside-searches.md) | open | promise | While searches queue, the default bulks of the Node.js helper outlast its timeout, and the job fails. | `clients_bulk_helper_times_out_beside_searches` † |
| [1740](1740-load-drops-versioned-increment.md) | fixed | loss | `load` silently drops an increment that a feed sent with an external version. | DocumentHistoryTest |
| [1741](1741-load-writes-older-version-over-newer.md) | fixed | loss | `load` writes an `external_gte` put with the base's version over home's put of a higher version. | RowMergeTest |
| [1742](1742-load-drops-higher-version-of-equal-source.md) | fixed | loss | `load` drops the higher external version of an id that both homes created with equal sources. | RowMergeTest |
| [1743](1743-load-mixes-geo-points.md) | fixed | wrong | `load` merges two geo points into one that neither home confirmed. | RowMergeTest |
| [1760](1760-repeated-version-hides-reverting-write.md) | fixed | loss | `load` silently drops an `external_gte` put of the old home that repeats a version and gives a field its earlier value. | DocumentHistoryTest, LogNodeExportTest, `operator_load_drops_repeated_version` |
| [1791](1791-load-drops-fields-that-resemble-metadata.md) | fixed | loss | `load` drops a field beside `_source` that is named `fields` or has a leading underscore. | DocumentReaderTest |
| [1792](1792-upgrade-turns-replacement-minutes-into-months.md) | fixed | stall | Caused by the fix of 1002: a stored `placement.replace_after: 5M` becomes 155 days at the upgrade. | MonthUnitTest, GatewayRoleTest |
| [1800](1800-lost-catalog-reverts-reseeded-topology.md) | fixed | wrong | After a re-seed that restores two replaced voting relays, a node keeps the lost topology, and its gateway answers 503 or serves the lost history. | `operator_gateway_added_after_backup`† |
| [1801](1801-dropped-voters-serve-lost-history.md) | fixed | wrong | Two relays that joined after the backup never learn of the re-seed, and keep serving the lost history. | RelayReplacementTest |
| [1802](1802-reseed-below-gateway-position.md) | fixed | stall | A re-seed stays below a position above home's clock that only a gateway or an index node has served. | RegionEvidenceTest |
| [1803](1803-power-loss-stops-stale-reads.md) | open | stall | The cost of the fix of 860: after a power loss, a connected region answers 503 until it has caught up. | RelayReplacementTest |
| [1820](1820-load-advice-omits-rows-above-header.md) | fixed | loss | Caused by the fix of 1722: the error's advice omits the rows above a second header. | DocumentReaderTest |
| [1821](1821-load-rejects-own-get-response.md) | fixed | promise | Caused by the fix of 1791: `load` rejects a saved response of `GET _doc`. | DocumentReaderTest |
| [1830](1830-unversioned-write-hides-repeated-version.md) | fixed | loss | After an unversioned update, `load` writes the old home's `external_gte` put of version 10 over home's version 12. | RowMergeTest |
| [1831](1831-load-mixes-geo-point-notations.md) | fixed | wrong | `load` merges two notations of a geo point into a malformed object. | RowMergeTest |
| [1840](1840-slow-link-counts-as-cut.md) | fixed | wrong | A region that receives home's log over a congested link counts home as unreachable, so two old relay disks lower its watermark. | RelayReplacementTest |
| [1841](1841-removed-region-never-answers-after-power-loss.md) | fixed | stall | A removed region never answers again after a power loss. | RelayReplacementTest |
| [1850](1850-lagging-region-revokes-added-member.md) | open | stall | With TLS, a lagging region makes a restored home revoke a member that was added again. Remaining: if the exports are skipped, if the newest region does not report during `recover` or `load`, or with a late clock. | RestoredRevocationTest, CatalogRecoveryTest |
| [1890](1890-documented-prometheus-job-gets-401.md) | fixed | promise | The manual's Prometheus job gets 401 from service discovery. | none |
| [1891](1891-load-swaps-numbered-columns.md) | fixed | wrong | Caused by the fix of 1820: `load` swaps columns below a reordered header whose names are numbers. | DocumentReaderTest |
| [1900](1900-expired-write-without-epoll.md) | fixed | loss | Without epoll, as on ARM, a write whose `timeout` has passed at a paused gateway overwrites a later one. | HttpServerTest |
| [1901](1901-lease-after-disconnect.md) | fixed | loss | A write whose client disconnects while the gateway parses it replaces a later write. | WriteLeaseTest |
| [1960](1960-revoked-relay-stalls-backfill.md) | fixed | stall | With TLS, a revoked relay that keeps running stalls its region's backfill after a restore. | TransportTlsTest |
| [2000](2000-linked-segment-shares-caches.md) | fixed | wrong | Never released: after a linked rebuild, two generations on one node share field lengths and access paths. | `rebuild_linked_segment_uses_old_lengths`, LinkedSegmentSearchTest |

## Limits for which no fix is known

| limit | why | script |
| --- | --- | --- |
| One node of three is dead and another reboots: service stops. | That node cannot tell its disk from an old one, so an answer could be wrong. | `region_dead_node_and_reboot_stop_service` |
| Half or more of a group have old, empty or corrupt disks at once. | No copy may remain. | |
| A restore lacks writes that neither the backup nor a region holds, such as tombstones from before the relays' logs. | The same | |
| Two of three relays return after 30 s while their region is cut off: no reads (151). | They cannot tell that from a run in which one of them confirmed a later point on another machine. | |
| Every copy of a shard has a full disk while another index advances: 503 (77). | A region has one watermark, its answers are exact, and the other index must stay within 3 s. | |
| The leader of three log nodes fails while a follower catches up: writes wait (67). | A majority must have the log before it saves more. | |
| In a document of 0.1.0 with over 16,000,000 tokens, the oversized fields are unsearchable on every replica (17). | Indexing them could exhaust the heap. | |
| Memory changes after its checksum was verified. | A check cannot follow every read. | |

## Tests that are still too lenient

[test-changes](../test-changes.md) has the history of each.

- The simulation draws a slow disk a third as often since it also slows CPUs and networks. `BatchJobSimulationTest` passes at 500 to 510 ms against a limit of 510.
- `five_region_campaign.py` waits for green between a region's faults, so none hits a log node's recovery; the script of 67 does. Only its audit judges lag.
- `CutoverChecker` also excuses a late shard; a fixed scenario covers that. `AuditIT` has lower limits on four cores or fewer. `SharedLinkTest` has a ramp of 16 s, and `CpuSchedulerTest` no useful lower bound on a rebuild's share.
- Three cases of `FlowControlTest` allow writers to wait longer since the fix of 84. The largest searches of `read_point` with moves no longer finish since the fix of 6.
- `LogFaultSequenceTest`, `AuditIT`, `DelayedDeliveryIT`, `ReplicatedLogTest` and `ToolCommandsIT` have failed on overloaded machines, with no proven cause. The last had no WAN bytes, whose samples time out after 900 ms.
- `WriteLeaseTest` allows a counter longer waits since the fix of 1010. `RestoredRevocationTest` no longer isolates the merge of `resume-writes` and `reseed`.
- The simulation has none of the home log's disk errors, which `logfaults_file_error_campaign.py` injects on real processes.
- The fixed simulated scenarios have no jump of positions. With one, `RestartedReplicaTest` expects a failure in at least one of four seeds: its emptied replica needs over 3 s, while the other copies serve (26). `CutoverIT` starts above 2^52, so it notices no needless jump.
- The simulated test of 246 has a replica that is nearly stopped. At a quarter of the write rate two cases failed: that shard reached the point, and then held back the other index. That is the open part of 84, a shard below `write.min_rate`.
- The audit's workload sends no equal versions and no versioned deletes at cluster version 0.4. `history_checker` is slightly weaker than in 0.4.0.
- `HomeLowerBoundTest` allows 18 s instead of 3 since the fix of 860. `homelog_lagging_node_leads_after_rollback` no longer pauses the leader, and the variants `--two-regions` force the recovery.
- `PacketLossTest` warms up for 3 s longer than it first did. Three scripts allow longer set-ups since they were repaired, and one of 880 accepts a refused sale.

## Leads that nobody has settled

Suspected losses and wrong answers come first. Most are from reading.

- In a simulation, a batch job beside other writes can fall to a quarter of the capacity, because [reports alias with ticks](../admission-classes.md#the-controller-on-other-seeds).
- Seed 1000910913 exceeds 3 s of lag with the code of `1f4bd8bd`. By its trace, the retention of 1 s ended before a relay had left a log node that was cut from the new leader.
- By reading: while relays wait for home (1803), a small index could move the point past a late shard; three attempts did not show it. After 60 s without reports, they may discard the log that the old point needs.
- If only a newer region has writes to a deleted index, `load` advises `recover`, and `recover` advises `load`. `--replace-topology` drops the backup's `admissionSeqNos`.
- Every remote write by query fetches the whole catalog: one of 3 MB delayed its gateway's writes by 8 s at 3 Mbit/s. A throttled distant bulk beside counters took 7.1 s of its 10 s.
- By reading: a lease lasts the last measured round trip, so a flapping link could widen the window of 1010; 11 trials were inconclusive.
- In the recovery campaign, `recover` once asked for `--allow-missing-writes`, probably for a deleted index (seed 15701).
- Creating 256 shards beside 128 took 34 s on four cores, and the next read got 503, as under 0.4.0. In 2+2+1, home once did not lead 45 s after a heal and a restart. A bulk of 30 MB of scripts with repeated parameters had no response within 60 s, on overloaded cores.
- By reading: `recover` may revoke an old relay that is needed beside a dead one. A new leader compiles large synonyms at the first write.
- After `resume-writes --skip-exports`, `load --backup` fails until `--exports` names an empty directory. Concurrent `local add` commands once read an empty `cluster.yaml`.
- An old home that reboots beside a third region may begin a needless hold on a rebooted new one (299).
- One write gap of 10 s followed a follower's I/O error, on overloaded cores.
- By reading: the start of a probe of 1310 may exceed 3 s of lag ([the reading](../test-changes.md#a-second-reading-of-the-last-changes)).
- An [overloaded region](../time-profile.md#the-hard-cases) answered almost nothing in time while its load lasted. One run on overloaded cores answered almost no read for 32 s.
- A write by query gets 429 whenever its first search outlasts `timeout`.
- `SourceFilterBarrier` waits without a limit for a reachable region whose read point is stuck.
- Several small flows can fill the admission reserve, and a flood of expensive documents can starve another flow. Frequent leader changes may keep a long retention from expiring.
- With `--log-regions 3`, writes once stopped for 60 s after a stop of one log node that followed the wipe of another, on overloaded cores.
- One node that returns with a later term may set a needless mark (272).
- After rolled-back disks, if both histories have a catalog at one position, a relay may take a replica's lost tick for its own (275). The entries of 331 and 406 end with further leads.
- `export` cannot read a restored index from a region that has not finished its backfill. `load` does not repeat a restore that home has lost; it fails and says so (282).
- An abandoned index change is still executed late if it waited inside a proxy, or on a paused machine (265). A deleted index can be restored, except at cluster version 0.3 (282).
- On shared cores, `operator_dead_relays_with_lagging_survivor` failed once, with no takeover shown. It did not recur on cores of its own, and no cause is known.
- A refused `phrase_prefix` in seed 7000 of the differential test did not recur.
- Highlights parse each hit whole, and many date formats within the limit may outlast a timeout (280). Resets after a follower's pause may lengthen its reply timeout (191).
- A joining node's admission may wait for TCP's backoff, and counts its lag in entries, not bytes. With one of five log nodes dead, a rebooted one with a higher term waits for an election.
- A relay frees its log only once a write fails (248), so on a shared volume the shards fail first. With full disks, deleting one index made another answer 503 for 2 s (seen once).
- One follower with a hung store made a rebuild take 66 s instead of 12 (179; seen once). A replica may copy files instead of replaying across a jump of positions.
- A stalled region may throttle expensive documents (141).
- One of run 12's lags of about 4 s has no record (83). In the simulation, a constant added delay of 700 ms gives a burst 6.5 s of lag. Inside a region, a stream whose queue exceeds 3 s times out, and is sent again.
- One thread copies points in time to disk: one waited 118 s (56). One `_msearch` of 150 heavy items gets 429 for most of them. Single library calls can exceed SE-07's 100 ms. A second large response on a connection is decoded on a transport thread (220).
- A rebuild from 200 to 400 shards gave another index 12.7 s of lag, once. File mappings still rose with 900 replicas. Updates of one expensive document got 429 for 281 of 300 bulk items.
- During a rolling upgrade, a region that missed a rollback may not switch until its index nodes are upgraded (169, 232). After the restore of a mixed cluster, the node of 0.2.0 was not healthy within 45 s (seen once).
- Not measured: 30,000 writes/s; the cost of the new flow control and CPU shares at peak load; the scan of sources for field patterns in a large generation of indexing version 1 or 2. The demo is untried on 5 to 11 cores.
- In one run of the [final promise check](../final-promise-check.md), a log node with an old disk had not recovered after 31 s.
- In one restore in another region, before the fix of 701, one old log node had not logged its fence after 30 s ([final-fix-test](../final-fix-test.md)).
- A log node that `cluster replace` removes logs an ERROR about its stopped Raft server ([manual-test](../manual-test.md)).
