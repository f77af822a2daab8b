# 118. A preview answers from a generation with an unindexed document

**Found by:** an independent model tester of the core.

**How it showed:** Until the failure of a rebuild had reached the region, its preview returned a banned listing that did not
fit the new mapping.

**Cause:** Only home looked at a replica's error.

**Fix:** An index node withholds a snapshot with that error from searches, unless its generation serves or is kept for a
rollback. The preview gets 503.

**Tests:** `RebuildRecoveryTest.documentThatTheMappingRejectsIsStoredAndNamed`; the script
`core_preview_answers_with_unindexed_document`.

**Cost:** None known.
