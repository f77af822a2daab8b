# 905. Both homes confirm writes during the cut, and `load` rejects the old home's `sold`

**Found by** an independent model tester, on real processes.

**How it showed.** Both homes confirm writes during the cut, and `load` rejects the old home's `sold`.

**Cause,** by reading. A home that is only cut off keeps taking writes, and `load` rejects a row whose document was written again, instead of merging their fields.

**Open.** No fix has been tried yet.

**Test.** `operator_two_homes_lose_saved_update`, which is expected to fail.
