# 159. A ready region refuses previews for a document that has been corrected

**Found by:** an independent model tester of histories, as a lead. The fix of bug 118 caused it.

**How it showed:** A cut-off region met a document that did not fit. The document was corrected, and home switched. The region then became `ready`, but its
previews got 503.

**Cause:** A replica's error outlasts its document, and withheld every snapshot until the generation served.

**Fix:** It withholds none from the catalog on at which any region has switched, because every stored document then fits.

**Tests:** `RebuildRecoveryTest.errorOfADeletedDocumentWithholdsNoPreviewOnceAnotherRegionHasSwitched`; the script `rebuild_preview_refused_after_correction`.

**Cost:** None known.
