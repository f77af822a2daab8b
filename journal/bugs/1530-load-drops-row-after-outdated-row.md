# 1530. `load` dropped a relisting if an outdated row lay between it and a null row of its version

**Found by** reading the code, and reproduced on real processes. It is a remainder of [1224](1224-load-drops-row-after-null-row.md).

**How it showed.** A file had a null row at version 5, a row at version 3 and a row at version 5 for one id. The id ended up deleted, with exit code 0.

**Cause.** `DeferredDeletes` released a null row at the next row of any other version. Home then refused the last row as a retry.

**Fix.** Only a higher version releases it. A row with a lower version is not sent, and is counted as outdated.

**Rejected.** Sending the outdated row ahead of the delete. It would be visible until the end of the load, and after a load that ends early.

**Test.** `SourceConverterTest.keepsANullRowDeferredAcrossOutdatedRows`.
