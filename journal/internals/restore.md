# Details of a restore

## The write hold

A write to a restored document would win over the writes that the backup lacks: one counter update would keep a sold listing on sale.
So a restored home refuses every write of a document, to any index or alias, with 429 `cluster_block_exception`. Nothing is saved, and clients can retry.
Only the rows of an export pass. Reads, backups and changes of indexes, aliases and members work as usual.

| the hold ends by | when |
| --- | --- |
| `load` | Once a load has succeeded for every index of the exported region, also for those without later writes. A load that fails, or exits with 1, does not count: remove the cause and repeat it. |
| `resume-writes --skip-exports` | At once. A later load rejects the rows of documents that were written meanwhile, except for deletes in an index without `allow_recreate`. |
| `restore --skip-exports` | It never begins. Pass the option on every log node or on none; nodes that differ form no group. |

A load ends it only if [every region is confirmed](../write-hold.md#the-end-of-the-hold).

Passing and ending the hold need the role `admin`. It has no timeout, and outlasts restarts and changes of leader. After the restore of a backup that was taken during a hold, no export counts as loaded.

| where | what it shows |
| --- | --- |
| `status`, `GET /_replication` | `write_hold`, with the indexes that are `loaded` and, after the first load, those that are `pending`. `GET /_replication` also has `reseed_deferred`. |
| `GET /_cluster/health` | One of the `warnings`, in a region that follows home. The status is then `red`, and reads of documents get 503. |
| The leader | A warning in the log, and `tidemark_home_write_hold` |

Upgrade all log nodes before a restore: a leader of release 0.3.0 drops the hold. A gateway of that release passes on the refusals and the rows, but cannot end the
hold, and neither can a file that its `export` wrote. Run `resume-writes` through an upgraded gateway after the last load. Release 0.4.0 sends no coverage, so its `load` and its gateways end no hold for which a region has lost writes.

Home also begins a hold when a region reports writes that home has lost with [a lost majority](../../docs/recovery.md#overrides), or with emptied or rolled-back disks. After a
reboot of most log nodes, the first writes therefore wait up to 5 s for the regions' reports. Home does not wait longer for a region that is cut off, and begins the hold when that region reports, however late.
Each loss has one hold. `load` names the documents that were written before it.

## While a region has another history

This happens after a restore, after the bootstrap of an emptied home, and after the disks of all log nodes were rolled back. A
region notices within a second of reaching home, also without writes, and applies nothing from it.

| where | what it shows |
| --- | --- |
| Reads | The region's last state, with `stale: true` and `lag_ms: null` |
| `min_watermark`, `max_lag` | 412 |
| `refresh`, `_refresh` | 504. The write itself is saved at home, unless home holds writes. |
| `GET /_replication` | `history_mismatch: true`, with the state `unreachable`, or `backfilling` during a re-seed |
| `GET /_cluster/health` | `yellow`, and the mismatch among the `problems` |
| Relays | An error in the log, and `tidemark_relay_history_mismatch` |

The regions may now hold the only copy of the writes that home has lost. [Export them](../../docs/backup.md#export-and-load-by-hand) before you re-seed. A re-seed removes every index that home
lacks. A home region whose relays were emptied too may copy the old history from another region before home has a leader.
It then reports the mismatch as well, and cannot serve those indexes until the re-seed.

Relays that are empty or behind the end of the backup agree with both histories. They follow home only if another voting
relay answers and none objects. After a bootstrap, a restore or a reboot of most log nodes, a region without a read point needs all three: start a dead one, even empty, or replace it. If they do follow, an index node that has served a later read point keeps its files, the relays
log its name, and the region reports the mismatch. It may then be unable to answer until the re-seed, or until that node is stopped and drained.

Writes after the backup that only one voting relay has received were never served. If that relay is unreachable, the two others follow home without them. When it returns, it reports the
mismatch and feeds no shard. Stop it, delete its `relay` directory, and start it.

If all voting relays of a region lost their disks and follow the restored home, a leaf relay with later records serves nobody, and health
lists it as unavailable. Stop it, delete its `relay` directory, and start it.

## Export the writes after a backup

```sh
bin/tidemark export --url "$REGION_URL" --backup /backups/2027-01-06 --index listings --to listings.ndjson
bin/tidemark load --url "$URL" --index listings listings.ndjson
```

1. Before the re-seed, export each index from the region with the highest watermark among those in the state `mismatch`. While
   home is down, any region qualifies. `export` refuses a region that follows home.
2. [Re-seed](../../docs/backup.md#re-seed). During the [write hold](../../docs/backup.md#the-write-hold), home only records that request, and the regions keep their last state.
3. Load each file. The last load ends the hold, begins the re-seed, and waits for it. A load can be repeated.
   It fails without a change if a region reports lost writes beyond the end of the file. Export again from that region, or pass `--allow-missing-writes`.

Without a write hold, a re-seed begins at once. Load first then, or the regions serve deleted documents until the load.

Both commands need the role `admin`. After [a lost majority](../../docs/recovery.md#overrides) or rolled-back disks, any backup of the cluster will do while the relays' logs reach back to the loss. A new
one of the recovered home is best, because `export` then knows every id that home has. If the file lacks the definitions at the last shared position, as after an export while such a home was down, `load` changes no alias or setting, names the differences, and exits with 1.

`export` finds the last position that the region's history shares with the backup and, if it answers, with home. The file has each
document and each delete after it, with its version and its exact source, also those that the relays of any region hold beyond the watermark. `export` names the relays that it cannot reach, and ignores what a relay has received from the recovered home. It fails if it cannot tell which of two histories is the lost one. Its first line holds the region's history and the index's definition, which is that of a running rebuild if the region already applies its `_source` filter.
NDJSON and bulks cannot hold a line break between a source's JSON tokens, so that becomes a space.

| after the backup | what `load` does |
| --- | --- |
| The index was created | Creates it. |
| It was deleted and created again | Replaces the restored index. It fails if the recovered home has saved a write or a delete in that. |
| Its aliases, `allow_recreate`, `skip_writes_to_deleted`, `deleted_retention` or `number_of_replicas` changed | Changes them after the rows. It fails rather than take an alias from an index that the recovered home has written to. If the recovered home has changed one, even back to its earlier value, it keeps that, names it, and exits with 1. |
| Its layout changed in any region | During the hold, [copies the definition](../catalog-recovery.md) first. After the hold or a re-seed, or if home has changed it too, loads the rows and exits with 1: [rebuild](../../docs/rebuilds.md) it with the first line's definition, and load again. |
| It was deleted | During the hold, the load of any index repeats that. It fails without a change if the retained index has later writes, unless it has `--allow-missing-writes`. |
| It was [restored](../../docs/backup.md#deleted-indexes), and the backup has it as deleted or under another name | Fails without a change. Restore it under the exported name, add its aliases, and load again. |
| A document was written at the recovered home | [Merges the row](../merging-two-homes.md) if the backup, the loaded exports and home's log give the state that both had. Otherwise it keeps that write, rejects the row by line, and exits with 1. An exported delete wins instead, unless the index has `allow_recreate`, under which the write may be a relisting. |

A region's only tombstones are in its relays' logs. If [their retention](../../docs/configuration.md) does not reach back to the last position
that home shares, `export` fails. With `--allow-missing-deletes` it looks up every id of the backup instead. Such a delete gets home's version plus one, and an id that was both created and
deleted between the backup and the start of those logs can be created again. Back up more often than the retention to avoid that.
`export` also fails if every log has a gap beyond the region's watermark; with `--allow-missing-writes`, the file lacks the writes of the gap.

## Re-seed

```sh
bin/tidemark reseed --url "$URL" --discard-region-data
```

The command sends `POST /_reseed`, which fails with 409 unless a reachable region has another history, and waits until
all regions have switched. If some stay unreachable for 30 s, it exits with 1; they switch when they reconnect. No node
needs a restart.

During a [write hold](../../docs/backup.md#the-write-hold) the command returns at once. The re-seed then begins with the `load` or `resume-writes` that ends the hold, so no
region revives a document that an export deletes. With `--before-load`, or through a gateway of release 0.3.0, it begins now, and the regions answer reads with 503 until the hold ends.

Home appends one catalog that gives every index a new generation. Each region backfills it while it answers from its old
state, labelled stale, and switches all indexes in one step of its read point. This applies to every region, also one that
already followed the restored home. Allow disk for two copies of each shard. A rebuild to which no region had switched is
dropped. In any other, a region that waits for a manual cutover keeps its layout, and a generation that is kept for a rollback is built again too,
which takes further disk. A shard whose last replica is lost meanwhile answers 503 until its region has switched.

## What becomes of the promises

| promise | after a restore and a re-seed |
| --- | --- |
| A saved write is durable | **Broken** for the writes after the backup. Their documents return to the backup's content and `_version`, and deleted ones reappear. Versions can then repeat. |
| A response is one exact state | Kept. It belongs to the old history or to the new one, never to both. |
| Watermarks never decrease | Kept. A re-seed continues at the wall clock, above every position of the lost history. |
| Generations never decrease | Kept. The new number is 100 above the highest that home or a region reports. |
| `_seq_no` increases | Kept by `restore`, after which home continues at the wall clock. An empty or rolled-back home repeats only positions that no region holds; see below. |
| `min_watermark` reads your write | Kept for writes to the restored home. The bare `_seq_no` of a lost write gets 412 until the exports have ended the hold, and for good after `--allow-missing-writes` or `--skip-exports`. With its epoch it gets 412 in each case. |

To continue at the wall clock, the leader takes the microseconds since 1970, about 1.8 × 10<sup>15</sup>, as the next position. No log grows that fast, so no lost
history meets it as a `min_watermark`. Log nodes that have all restarted cannot know whether they have lost writes, so their first leader does the same, as
does the first write after `tidemark bootstrap`. This can also happen when a node that has seen no write since its start becomes the leader.

It fails if the clock is behind the lost history. Home then skips 10<sup>12</sup> positions, 12 days of that clock, if it knows a later position than the clock's. A region that is cut off may
meet a bare `_seq_no` with the lost history, or need another re-seed. `refresh`, `_refresh` and a [`min_watermark` with an epoch](../../docs/api.md#freshness) compare histories, and need no clock.

Membership is restored too: the re-seed makes the backup's voting relays vote again. If a region has replaced one since,
start the old one with an empty `relay` directory, or replace it again after the re-seed. At least two must run. A node that was added after the backup
is no member after the re-seed, and its gateway may answer 503: add it again with `tidemark cluster add`.

## Endpoints

| call | effect |
| --- | --- |
| `POST /_backup` | Creates a checkpoint on the leader: `{"node", "id", "files": [{"name", "bytes"}]}`. It expires after 60 s without a read. |
| `GET /_backup/{node}/{id}?file=N&offset=N` | Up to 1 MB of a file, with its CRC-32C in `X-Tidemark-Crc32c` |
| `DELETE /_backup/{node}/{id}` | Deletes the checkpoint |
| `GET /_history` | For `export` and `load`: the region's watermark, epochs and indexes, and home's epochs |
| `GET /_history/home` | For `load`: the same at home's last position, also before the re-seed |
| `GET /_history/{relay}/deletes?index_id=N&after=N&puts=false` | For `export`: the next deletes, or all writes, in that relay's log |
| `GET /_history/{relay}/indexes?at=N` | For `export`: the indexes at a position of that log |
| `POST /_history/catalog/_recover`, `POST /_history/catalog/_compare` | For `recover` and `load`, with a `CatalogTransition`: repeats the lost changes of the catalog; names those that home lacks |
| `GET /_history/changes?index_id=N&after=N&cursor=N` | For `load`: the earliest write or delete after a position, in the next part of the index |
| `POST /_history/documents?index_id=N` | For `load`: the stored documents and tombstones of up to 16 `ids` |
| `GET /_history/writes?index_id=N&after=N` | For `load`: the next writes to an index in the leader's log, and the gap before them, if any |
| `DELETE /{index}?if_max_seq_no=N`, `POST /_aliases?if_max_seq_no=N` | For `load`: 409 if an index that is deleted, or loses an alias, may have a write above N that is no row of an export |
| `"_external_version": "10:earlier_put"` in a bulk action | For `load`, with `external_gte`: the row's [last external version](../../docs/writes.md#external-versions). `version` is then its `_version`. |
| `"allow_recreate": true` in a bulk action | For `load`: the item may start a deleted id again, whatever the index's setting. With `if_max_seq_no`, it passes the write hold, and its put is marked `fromLoad`; a merge has the `version_type` `external` instead of `external_gte`. It needs the role `admin`. |
| `POST /_write_hold/_loaded` | For `load`: `{"index", "region_indices", "shared_seq_no", "coverage"}` records a complete load. 409 if the export's history does not include the backup, if a region is [refuted](../write-hold.md#the-end-of-the-hold), or if the load is the last and a region is unknown. |
| `POST /_write_hold/_check`, `POST /_write_hold/_complete` | For `recover`, with an `ExportCoverage`: the refuted and unknown regions; the end of the hold if there are none |
| `POST /_write_hold/_release` | Ends the write hold: `{"released": true}`, or `false` if there was none. This call and the previous one add `reseed_seq_no` if they begin a deferred re-seed. |
| `POST /_bootstrap` | Starts a history on empty log nodes. 409 if one holds a history, 503 if one does not answer. `first_history=true` asserts that no node of the cluster has ever held one; positions then need not continue at the wall clock. |
| `POST /_reseed` | 202 `{"seq_no": N}`. A region has switched once its watermark is at least N. During a write hold, 202 `{"deferred": true}`, unless it has `?before_load=true`. |
