# 1850. A lagging region made a restored home revoke a current member

**Found by** an independent model tester of membership, on real processes. It is a regression of the second fix of [1591](1591-skipped-exports-forget-revocations.md).

**How it showed.** With TLS, a gateway of the backup was removed, a region was cut off, and the gateway was added again. After a restore and `recover`, it answered 503 until `cluster add`, while health was green.

**Cause.** The leader repeats the revocations of every report, also of a region that lacks the later admission. `recover` only added revoked names, so its newer catalog did not undo that.

**Fix.** `recover` and `load` repeat the admissions of the lost history too (`CatalogRecovery.repeatAdmissions`). Each keeps its position in that history, and the reports are compared with it name by name.
So the lagging region cannot revoke the member again, and a later revocation still does. An old export must not return access, so this needs a write hold, and the consent of a current report that reaches the highest known lost position.

**Rejected.** Recording the admission at home's own position: no later export or report could then revoke the member. Taking only the report with the highest position: the lagging region can report first.

**Wrong guess.** The first version passed its unit tests and failed on real processes. A restore's epoch begins directly after the backup, so each lost admission counted as one of the restored home. `RevocationMerge.followsRestore` now excludes the unused positions before `resumeSeqNo`.

**Tests.** `RestoredRevocationTest.repeatsAnAdmissionThatALaggingRegionLacks` and `revokesARecoveredAdmissionAtALaterReport` fail without the fix. `ignoresAnAdmissionThatAReportedRevocationFollows` guards the consent. `CatalogRecoveryTest.repeatsAnAdmissionAfterTheRestoreEpochUntilALaterRevocation` has a restore's epoch.

**Cost.** No format changes. The member has no access from the lagging region's first report until `recover` or `load`.

**Still open.** The member stays revoked until `cluster add` if the exports are skipped, if the newest region does not report during the merge, or if home's clock is behind the admission. Health does not name it.
`RestoredRevocationTest.repeatsAnAdmissionWhenTheExportsAreSkipped` is the expected failure. Left to try: a relay's report carries the admissions.
