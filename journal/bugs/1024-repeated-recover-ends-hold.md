# 1024. A repeated `recover` ended the hold after `reseed --before-load`

**Found by** an independent model tester of recovery, on real processes.

**How it showed.** The first `recover` failed at a rebuilt index. After the documented re-seed and rebuild, the second exited with 0 and loaded nothing, and a counter update made the exported sale unloadable.

**Cause.** After a re-seed every region follows home, which `recover` took for proof that no write was lost.

**Fix.** Home refuses to end a hold without an export once a re-seed was requested or an export was loaded during it. The message says to load the files.

**Test.** `RegionEvidenceTest.keepsTheHoldAfterAReseedHasDiscardedTheLostWrites`.

**Cost.** None.
