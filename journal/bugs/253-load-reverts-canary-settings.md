# 253. `load` reverted the settings of a canary that the backup held

**Found by** an independent model tester of the fix of [227](227-load-omits-settings-of-rebuild.md).

**How it showed.** The export came from a region that had not switched. Its load set `allow_recreate` back for every generation, and exited with 0.

**Cause.** The base of the merge was the backup's newest generation, and the export had the region's own. The difference looked like a lost change.

**Fix.** The base is the generation that the exported region served.

**Tests.** `IndexExportTest.takesTheBaseFromTheGenerationThatWasServed`; the script `operator_load_reverts_canary_settings`.

**Cost.** `GET /_history` names its region.
