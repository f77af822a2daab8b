# 1572. `recover` named no step that worked if only a gateway had served the lost writes

**Found by** the author of the gateway's witness ([297](297-old-relay-disk-vouches-for-rollback.md)), and confirmed on real processes.

**How it showed.** Only a dedicated gateway survived in home's region, and the other region lacked the last delete. `recover` said to use a gateway of home's region. There it gave the same advice, or `--allow-missing-writes`, although that region had nothing to export.

**Cause.** The messages assumed that a region which reports lost writes has them on disk.

**Fix.** `recover` names only other regions than its gateway's. If its own region has nothing to export, it names `reseed` and `resume-writes --skip-exports` as the way to accept the loss. Home's refusal names both commands too.

**Test.** `RecoverCommandTest.namesAStepThatWorksIfNoRegionCanExport`.
