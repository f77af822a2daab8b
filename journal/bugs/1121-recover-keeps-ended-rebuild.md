# 1121. `recover` does not repeat an abort or the deletion of a previous generation, so home rejects saved documents and the hold stays

**Found by** an independent model tester, on real processes.

**How it showed.** `recover` does not repeat an abort or the deletion of a previous generation, so home rejects saved documents and the hold stays.

**Cause,** by reading. `CatalogRecovery` compares indexes as a re-seed leaves them, but the rows are loaded before the re-seed, and validated against the backup's extra generation. Repeating the `DELETE` at home and running `recover` again works.

**Open.** No fix has been tried yet.

**Test.** `operator_recover_keeps_ended_rebuild`, which is expected to fail.
