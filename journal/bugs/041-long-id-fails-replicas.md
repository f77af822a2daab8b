# 41. A long id fails every replica of its shard

**Found by:** an independent model tester of upgrades and settings.

**How it showed:** Under a raised `limits.max_id_bytes`, an id of 40,000 bytes was saved, and its index stopped.

**Cause:** The id is one Lucene term, of at most 32,766 bytes. The fallback for an unindexed document used the same term.

**Fix:** An id that does not fit is indexed by its SHA-256, after the usual hash; the stored field keeps the id. The setting
is at most 65,536.

**Tests:** `LuceneWriterTest.replacesDocumentsWhoseIdsAreTooLongForATerm`; the scripts `upgrade_long_id_stalls_index` and
`upgrade_saved_records_recover`.

**Cost:** A node refuses a higher setting at its start. No existing file has such a term.

**Rejected or tried in vain:** Only limiting the setting: a saved id would still fail the replicas, and could not be deleted.
