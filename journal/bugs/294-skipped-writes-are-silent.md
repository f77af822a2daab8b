# 294. `skip_writes_to_deleted` silently dropped edited listings

**Found by** an independent model tester, with a Flink job.

**How it showed.** A retract stream sends an edit as a delete and an upsert. The job succeeded, with one of three live listings left.

**Cause.** The migration guide recommended the setting for a feed that "never reuses an id", which was true of the database but not of the connector. A skipped write
looked like an update that changes nothing, and no metric counted it. Without the setting, the 410 did not say which value of `allow_recreate` such a feed needs.

**Fix.** The guide chooses by what the connector sends. A skipped write has `"skipped": true`, and counts in `tidemark_write_skipped_total`. The 410 names
`allow_recreate: always` for an unversioned write, and `allow_recreate: true` otherwise.

**Considered in vain.** `"result": "skipped"`: the Java clients parse `result` as an enum.

**Tests.** `ApiContractIT.marksAndCountsSkippedWrites`, `WriteRulesTest`.

**Cost.** One more outcome in results and receipts. Release 0.3.0 cannot decode it, so marks and counts begin with cluster version 0.4.
