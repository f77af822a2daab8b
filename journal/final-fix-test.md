# An independent test of the last fixes

2027-01-09. A model that wrote none of the fixes read the code of most, and tested `3c121561` on real processes. **It found one bug, [780](bugs/780-recover-deletes-new-index.md), and no lost write or wrong answer.**
Each row is one run, with C1, mostly on four cores of an overloaded machine, so no run judged lag. Only the script of 780 was kept.

## What held

| fix | attempt | result |
| --- | --- | --- |
| 299, 466 | Home's disks are rolled back while the region with the lost delete is cut off. Then a skipped update, two writes by query without matches, a conflict, two catalog changes, and two changes of leader. | The hold began after the heal. |
| 401 | Three power losses of home after `resume-writes`, one with that region cut off | No new hold |
| 465, 650 | An export from a region that is behind; then `recover` through it. Only another region had the last increments, deletes, indexes and alias. | `load` refused the file. All three regions ended with the same sources, versions, hidden fields and aliases as before the loss. |
| 500, 501 | Home moves there and back. The intermediate home reboots on old `log` directories, or whole old disks: cut off, cut one way, and connected. | No second leader, and no write saved during a cut |
| 541 | A third region and one relay miss a restore in another region, and its re-seed. That region first returns beside the old home only. | It answered as stale, and all three regions then re-seeded. See below for the fence. |
| 373 | Beside an index with a lost shard, a cutover to a lost shard, with a deletion before or after it, and with writes | 100 of 100 counts got 200. The restore of a third index moved the point, and gave 503, as documented for a live index. |
| 540 | Five cutovers that hide a field, at a round trip of 250 ms. Eight kinds of read in the other region, with a point in time, highlights and the feed. | None of 40 had the field. |
| 661 | An alias that moves back, replaces an index, or precedes 150 later ones; a rebuild; an index restored under another's name; a long poll across the move | 410 |
| 662 | Overwritten secrets and attribute updates, after a rollback, that of one region, and an exposing rebuild with a restarted gateway | Hidden |
| 560 | Seven scripts; the probe's id absent, live and deleted; three settings | 126 expected statuses, and no change |
| 680 | Four readers through a restart of one gateway, and two of all nodes | No 429 among 2,501 responses |
| 410, FIFO order | 13,000 bulks of increments through a link of 500 kbit/s, with the leader killed | 246,089 saved, none unknown, and every counter exact in both regions. Items stayed in order. The client was probably saturated too, and its latencies of up to 57 s were not explained. |
| Caches | 99 searches, three times after each of 37 rounds of attribute updates, beside an index whose 70,000 documents were always replaced. They had scripts with `min_score`, `rank_feature`, `scaled_float`, filtered `knn`, sorts and aggregations. | All 11,286 agreed. One node counted 2,348 hits of the aggregation cache, but none of the response cache. |
| Compressed sources | 139,923 sources with three styles of white space, random Unicode and up to 350 kB, through updates, two sorted rebuilds and an empty disk | Equal byte for byte. The trailers confirmed a table of tokens. |

The fixes of 282 to 292 and 294 also held, by the scripts or requests that had shown those bugs, and `demo` ran with no failed request. Two scripts needed a change:

- That of 282 restores the index after its `proxy` variant, and finds all 100 documents. Its other two variants get 409.
- That of 290 needs a third region; see below. Its race occurred, and the epoch had the cause `POSSIBLE_ROLLBACK`.

## What broke

- [780](bugs/780-recover-deletes-new-index.md), now fixed.
- **Since the fix of 501, a rebooted home elects no leader while its only other region is cut off or down.** That is intended, but it stopped the set-up of the script of 290.
  By reading, it also stops `readpoint_unmarked_rollback` and `operator_min_watermark_after_rollback`, and variants of `homelog_lagging_node_leads_after_rollback` and `readpoint_region_follows_restored_history`.
  They need a third region that is killed at the snapshot, and started before the rollback. They were not changed.
- In the run of 541, the old log node that had served the backup had not logged its fence 30 s after the heal; the other two had. That build preceded the fix of [701](bugs/701-crashed-log-node-ignores-fence.md), but no log node had crashed.
- A change of `_meta` at the recovered home makes `recover` exit with 1 and ask for a rebuild, which that change does not need. The rows are loaded.

## Not tested

- 520: two relay replacements with an old disk and a cut lowered no watermark. But the fault preceded the change of the voting set, so they missed the race.
- 304 and 682: the overload caused no false alarm and no handover. Neither a slow sender nor slow reads were injected.
- 330 was only read. 275, 331, 406 and 467 were not run; [an earlier test](recovery-fixes-test.md) ran 331 and 406.
- An upgrade, for which see [upgrade-test](upgrade-test.md).
