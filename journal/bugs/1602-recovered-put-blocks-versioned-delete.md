# 1602. After `recover`, a document that release 0.3.0 wrote after the backup refuses the database's next version

**Found by** an independent model tester of the merge, on real processes. It is [1482](1482-export-makes-old-tombstone-versioned.md) for puts, and a case of [285](285-update-consumes-external-version.md).

**How it shows.** After a backup, release 0.3.0 stores a put with version 10 and one unversioned update. The cluster is upgraded, restored from that backup, and recovered. The delete with version 11 gets 409. For an identical document in the backup, it gets 200.

**Cause.** `VersionRules.admitsEqualDelete` recognizes a document of an earlier release by its position, and `load` gives the row a new one.

**First fix.** An export gives such a document the external version `11:earlier_put` at `_version` 11 (`ExternalVersion.ofInexactPut`). Every format can store that state, and no client's write leaves it, because a write after an earlier put raises `_version`.
`VersionRules` treats it as the last write of a document of 0.3.0: it admits an equal delete and an equal `external_gte` put, and no equal `external` put. At cluster version 0.3, `load` omits the mark, since the position still tells.

**Cost.** One byte per such document. The merge no longer takes two such states for writes of one feed, so it can name more equal numbers.

**Tests.** `WriteRulesTest.treatsALoadedDocumentOfAnEarlierReleaseAsOneThatItHasStored`; `LogNodeExportTest.marksTheVersionOfADocumentOfRelease030AsInexact`; `upgrade_recovered_put_blocks_versioned_delete`.

## The remainder in 0.5.0

An unversioned attribute update after the upgrade, such as a counter's, ended the mark, whether it precedes or follows the restore. A document of the backup still admits the delete then, by the position of its last put. `upgrade_recovered_put_blocks_versioned_delete --counter` shows it.
A delete with `version_type=external_gte` passes.

| option | why not |
| --- | --- |
| Export the row as `10:earlier_put`, one below its `_version` | It admits a put with version 11 too. If that was the document's true version, a replay of it would overwrite later unversioned updates, which is a loss. |
| A new origin that survives attribute updates | `ExternalVersionCodec` has a free code, but records, stores, segments and exports would all get a state that 0.4.0 cannot read. It covers only updates after the restore: for earlier ones, a region's hits must also give the position of the last put.  |

## The second fix

It is the second option, from cluster version 0.6. All formats share `ExternalVersionCodec`, so the origin `inexact_put` is one more code, and takes no further byte.

- An unversioned write to a live document with an inexact version stores that origin, which admits an equal delete and no equal put. That also covers updates that are no attribute updates, a case of [285](285-update-consumes-external-version.md).
- An unversioned delete ends it, so a replayed delete spares a recreated id.
- For a counter that 0.4.0 or 0.5.0 has updated, the export finds the position of the last put as the sort value of `_doc`. Only an index from before cluster version 0.4 gets that second sort key.

**Tests.** `WriteRulesTest.keepsTheInexactVersionOfALoadedDocumentThroughUnversionedWrites` and `LogNodeExportTest.marksTheVersionOfACounterOfRelease030AsInexact` fail without it. `upgrade_recovered_put_blocks_versioned_delete --counter` now passes on real processes, from a backup of 0.3.0.
