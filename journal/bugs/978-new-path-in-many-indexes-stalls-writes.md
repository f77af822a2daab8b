# 978. One bulk with a new key in 200 indexes stops them for 37 s

**Found by** an independent model tester, on real processes.

**How it showed.** One bulk with a new key in 200 indexes stops them for 37 s.

**Cause.** `Proposer.recordWrittenPaths` proposed the whole catalog once per index, outside flow control.

**Fix.** `WrittenPathRecorder` puts the new paths of all prepared and waiting writes into one catalog, and allows such catalogs 1 MiB of definitions per second, after a burst of 1 MiB. Only a write with a new path waits for that.

**Rejected.** One catalog per slice alone, because 200 single writes would still make 200. Giving up the paths above a size, after which every new field needs a rebuild.

**Cost.** With the largest definitions, a write with a new path can wait 4 s for each catalog. A path is also recorded if its waiting write then fails.

**Tests.** `ExpensiveWriteTest.recordsANewPathOfManyIndexesInFewCatalogs`, and the script `stress_new_path_in_many_indexes_stalls_writes`.
