# 1602. After `recover`, a document that release 0.3.0 wrote after the backup refuses the database's next version

**Found by** an independent model tester of the merge, on real processes. It is [1482](1482-export-makes-old-tombstone-versioned.md) for puts, and a case of [285](285-update-consumes-external-version.md).

**How it shows.** After a backup, release 0.3.0 stores a put with version 10 and one unversioned update. The cluster is upgraded, restored from that backup, and recovered. The delete with version 11 gets 409. For an identical document in the backup, it gets 200.

**Cause.** `VersionRules.admitsEqualDelete` recognizes a document of an earlier release by its position, and `load` gives the row a new one.

**Open.** No fix has been built. Neither option is small and safe:

| option | why not |
| --- | --- |
| Export the row as `10:earlier_put`, one below its `_version` | It admits a put with version 11 too. If that was the document's true version, a replay of it would overwrite later unversioned updates, which is a loss. |
| A new origin that admits only an equal delete | It is exact, but changes the format of records, stores, segments and exports. |

A delete with `version_type=external_gte` passes that check.

**Test.** `upgrade_recovered_put_blocks_versioned_delete`, which is expected to fail.
