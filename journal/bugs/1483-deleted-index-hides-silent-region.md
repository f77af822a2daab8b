# 1483. `load` advised `--allow-missing-writes` before it had checked for silent regions

**Found by** an independent model, by reading. A unit test confirmed it; it was not run on real processes.

**How it would show.** An index was deleted after the backup, so `load` advises the option. With it, the last load also ends the hold although a region is silent, which no message has named.

**Cause.** `load` checked the deleted indexes in its first run, and the regions only in its last. `recover` checks the regions first, so it was not affected.

**Fix.** `load` names the silent regions before it names the deleted indexes.

**Test.** `ExportTargetTest.refusesToEndAHoldWithoutTheWritesOfADeletedIndex`.

**Cost.** None.
