# 467. After a lost majority, `load` timed out and did not end the write hold

**Found by** an independent model tester, in two runs on real processes, in the fix of [350](350-reseed-before-load-revives-deleted-document.md). No release had it.

**How it showed.** Stop one node of home, and write. Empty the other two, with their relays, and copy the survivor's `log` directory to them. Export, run `reseed`, and load through a gateway of home.
`load` saved the rows, and exited with 1 after 30 s without a response to `_refresh`. The hold stayed, and the re-seed did not begin.

**Cause.** `load` omitted the refresh only if the gateway's error named the re-seed. By reading, a gateway learns of the mismatch with a read point, and this region has none until the re-seed, which awaited the load.

**Fix.** The first refresh has a timeout of 10 s. After a 504, `load` continues if home knows a region that awaits a re-seed.

**Test.** `ExportTargetTest.doesNotAwaitARegionWithoutAReadPointBeforeTheReseed`.

**Cost.** Each load through such a region waits 10 s.
