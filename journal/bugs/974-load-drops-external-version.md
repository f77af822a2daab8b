# 974. A load at cluster version 0.3 dropped external versions

**Found by** an independent model tester of the storage leads, on real processes.

**How it showed.** Home was restored from a backup of 0.3.0 while the upgraded region was cut off. `load` exited with 0, and the next `sold` with version 11 got 409.

**Cause.** Below version 0.4, home stores `_version` as the external version, also for the row of an export.

**Fix.** The merge of the catalog raises the cluster version to the export's, which every member had. For a file without a catalog, home refuses a row whose external version it cannot store.

**Test.** `CatalogRecoveryTest.repeatsClusterSettingsAndTheClusterVersion`; `ClusterVersionTest.refusesAnExportedExternalVersionThatItCannotStore`.

**Cost.** A node that is restarted on an earlier release is then refused, as it would be once the region reconnects.
