# 1651. After `restore --home` into an emptied region, `recover` omitted a surviving newer region

**Found by** an independent model, by reading, and reproduced on real processes with a model tester's script: in two of two runs, and not under `--control`.

**How it shows.** `eu` joins after the backup, and serves a later write. Home and every disk of `us-west` are lost, and home is restored in `us-west` with `--home`. `recover` exits with 0 and ends the hold, without that write. `eu` still has it.

**Cause,** by reading. Neither the backup nor the emptied region knows `eu`, and `eu` does not know the restored log nodes. So nobody reports to the hold, and nobody is awaited.

**Fix.** The hold also awaits each region of the leader's `cluster.yaml` that neither home's topology nor the export's names (`RegionEvidence`). Such a region may be unable to report, so the refusal names the steps: `export` through its gateway, and `load` through home's.

**Wrong guess.** The first message also advised `reseed`. On real processes that got 409, because no reachable region had a mismatch.

**Rejected.** Skipping a region whose nodes the backup lists as removed: it may have joined again after the backup.

**Cost.** A region that was removed or has never joined, and is still in `cluster.yaml`, makes `recover` and the last `load` fail after 30 s. The message says to delete it there and restart the log nodes; `--allow-missing-writes` also ends the hold. Only a unit test covers that case.

**The limit** is that of [894](894-recover-ignores-added-region.md): nothing names a region that the leader's `cluster.yaml` lacks too.

**Tests.** `RegionEvidenceTest.awaitsARegionThatOnlyTheConfigurationNames` and `takesTheExportOfAConfiguredRegionForItsReport`; `models/write_hold.pml` with `IGNORE_CONFIGURED`; `operator_restore_omits_newer_region`, which also follows the named steps.
