# 977. A null row of `load` deleted a document that the API had written

**Found by** an independent model tester of writes. The fix of [285](285-update-consumes-external-version.md) had caused it.

**How it showed.** A file without versions had `"_source": null` for two listings that the API had created or updated. `load` exited with 0, and both were deleted. 0.3.0 rejected the rows.

**Cause.** The row is a delete with `external_gte` 0. Unversioned writes leave the last external version at 0, and an equal `external_gte` delete always passed.

**Fix.** Such a row deletes only a document whose last write was a row too. Its tombstone has no external version, so the API can still relist the id. Home recognizes the row by version 0 with `if_max_seq_no`.

**Considered in vain.** The proposed rule, for every delete at version 0, would leave a listing on sale whose database counts from 0 and whose views have been counted.

**Test.** `WriteRulesTest.letsADefaultLoadRowDeleteOnlyWhatALoadHasWritten`.

**Cost.** None in speed or format.
