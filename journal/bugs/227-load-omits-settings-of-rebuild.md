# 227. With a backup from during a rebuild, `load` omitted that rebuild's settings

**Found by** an independent model tester of the operator's tools.

**How it showed.** The rebuild changed only `allow_recreate` and the replica count. After the restore, the re-seed and a load that exited with 0, a late edit revived a deleted listing.

**Cause.** The base of the merge was the backup's target generation, but a re-seed drops a rebuild to which no region has switched. `load` took home's old value for a newer change.

**Fix.** The base is a generation that a region served. Regions can differ in that, as during a canary, so `load` also keeps a differing value silently only if the catalog shows that the
recovered home has set it ([170](170-repeated-load-undoes-changes.md)). Otherwise it names the difference.

**Tests.** `IndexExportTest.takesTheBaseFromTheGenerationThatWasServed`; the script `operator_load_omits_settings_of_rebuild`.

**Cost.** `load` exits with 1 if the recovered home has changed such a setting by a rebuild, as it does for a layout.
