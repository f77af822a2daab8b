# 122. `PUT _mapping` switches a region that was never released

**Found by:** an independent model tester of the core.

**How it showed:** During a manual rebuild and a cut of 6 s, a field was added. The cut-off region then switched to the
canary's analyzer by itself.

**Cause:** An unreachable region blocks no rebuild, and the new automatic rebuild ignored that the region was held.

**Fix:** `PUT _mapping` gets 409 while any region waits for its release. An explicit automatic rebuild keeps such a region
waiting. No rebuild begins while the previous one serves in no region, even if none is reachable.

**Tests:** `RebuildTest.anAutomaticRebuildDoesNotReleaseARegionThatWaitsForAManualCutover`; the script
`core_put_mapping_releases_manual_cutover`.

**Cost:** Such an automatic rebuild ends only after the region's release.
