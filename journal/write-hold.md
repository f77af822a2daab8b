# The write hold after a restore

**Problem.** A write that reaches a restored home before the export does wins over the lost writes of its document ([287](bugs/287-write-before-load-revives-deleted-document.md)).

**Design.** The hold is a component of the catalog, which `restore` writes. So it is in force before the first leader, and elections, restarts, checkpoints and backups carry it without further code. The sequencer checks a request once, on arrival, and a refusal waits in no queue. Each export names all indexes of its region; the load that leaves none of them pending ends the hold. A restore with the hold has another Raft group id than one without, because their states differ.

That check alone missed a `_delete_by_query` without matches, which sends no write: it answered 200, although the load could still bring matching documents. The gateway now refuses it by the catalog that it fetches from home anyway.

| option | why not |
| --- | --- |
| Let an exported delete win over a newer write | It deletes a real relisting, and a lost update to `sold` still loses to the counter. |
| One hold per index, ended by its load | The first design. If an alias moved from `v1` to `v2` after the backup, the load of `v1` would admit writes through the alias to the wrong index. A delete in an index that home lacks would get 404, which feeds take for success. |
| Await the backup's indexes | One that was created later would be missed, and one that was deleted later has no export. |
| Always end it by a command | The procedure of 0.3.0 would end with writes refused. |
| End it when no region reports a mismatch | Home does not know a region that was added after the backup, nor the old cluster after `--replace-topology`. |
| Status 503 or 403 | 503 means an unknown outcome here, and clients do not retry 403. |
| Health `yellow` | A procedure that waits for green between the re-seed and the load would never load. It is a warning, a gauge and an alert instead. |
| Only from cluster version 0.4 on | A backup of an earlier release would get no hold. Relays and gateways of 0.3.0 ignore the component; only log nodes must be upgraded. |
| Also hold after a possible rollback | Home cannot tell one from a reboot of all log nodes, which must recover unattended. |

## The end of the hold

**Problem.** The tools decided when the hold could end, from one flag per region of the restored topology. Four bugs were four ways in which that flag was wrong or missing: [465](bugs/465-outdated-export-begins-reseed.md), [893](bugs/893-recover-trusts-first-report.md), [894](bugs/894-recover-ignores-added-region.md) and [971](bugs/971-recover-trusts-replaced-relays.md).

**Design.** Home decides, in the record that ends the hold (`RegionEvidence`, `models/write_hold.pml`). Each report has the positions that its relay holds, with their epochs. Each request has the export's epochs, end and voting relays.

| a region is | if | the hold |
| --- | --- | --- |
| Refuted | Any of its relays holds a position that neither home nor the export has. | Stays |
| Confirmed | Otherwise, a voting relay has entered home's epoch, or a majority has reported a history that the export covers. For a region that the backup lacks, it suffices that the export has read those relays' logs. | May end |
| Unknown | Otherwise, and in the first seconds of a term | Stays, unless it is the backup's home and home has moved |

The hold also awaits each region that only the leader's `cluster.yaml` names ([1651](bugs/1651-restore-omits-newer-region.md)).
Only `--allow-missing-writes` and `resume-writes --skip-exports` override that. Reports are not stored: under a new leader every region is unknown again, which is safe.

| option | why not |
| --- | --- |
| Add `follows_home` to `GET /_replication` | The tool's check and the release would still be two steps, and `load` would need its own copy. |
| Await every relay | One dead relay would need an override in every recovery. A write that only it holds was never served. |
| Await only the backup's regions and relays | It misses added ones, and waits for removed ones. |
