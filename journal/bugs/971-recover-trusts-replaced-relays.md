# 971. `recover` ended the hold after a region's relays were replaced

**Found by** an independent model tester of the recovery leads, on real processes.

**How it showed.** A region replaced its three relays after the backup. The operator started the old ones empty, as the manual said. `recover` exited with 0 without an export, and a sold and a deleted listing returned.

**Cause.** The empty relays followed the restored home. The region's `history_mismatch` came from the report with the highest point, which hid the reports of the new relays.

**Fix.** [The hold ends only on evidence](../write-hold.md#the-end-of-the-hold). One relay's lost position refutes its region, whichever topology names that relay. After an export, the awaited relays are those of the exported catalog. `history_mismatch` is true while any relay needs a re-seed.

**Test.** `RegionEvidenceTest.keepsTheHoldForRelaysThatTheBackupLacks` and `awaitsTheRelaysThatTheExportNames`.

**Cost.** One relay with lost records now blocks the end of the hold, until they are exported or the operator accepts their loss.
