# 101. A canary that began under 0.1.0 had no way back after the upgrade

**Found by** an independent model tester of upgrades.

**How it showed.** The rollback, the abort and a rebuild to the earlier layout all got 409.

**Cause.** A catalog of 0.1.0 has no `Rebuild.fallback`.

**Fix.** Without one, the rollback returns to the newest other generation that a region serves. This is decided at the rollback,
so it also covers a catalog that 0.2.0 has rewritten.

**Tests.** `CatalogEditorTest.rollsBackACanaryWhoseCatalogRecordsNoFallback`; the script `upgrade_canary_cannot_roll_back`.

**Cost.** The canary's region builds the earlier generation again, because 0.1.0 did not keep it.
