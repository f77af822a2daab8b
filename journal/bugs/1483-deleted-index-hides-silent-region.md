# 1483. `load` advised `--allow-missing-writes` before it had checked for silent regions

**Found by** an independent model, by reading. A unit test confirmed it; it was not run on real processes.

**How it would show.** An index was deleted after the backup, so `load` advises the option. With it, the last load also ends the hold although a region is silent, which no message has named.

**Cause.** `load` checked the deleted indexes in its first run, and the regions only in its last. `recover` checks the regions first, so it was not affected.

**Fix.** The message that advises the option also names the regions that have not reported.

**Wrong first attempt.** Failing on those regions first. Every region is unknown in the first seconds of a term, so that hid the deleted indexes, and `BackupIT` failed.

**Test.** `ExportTargetTest.refusesToEndAHoldWithoutTheWritesOfADeletedIndex`.

**Cost.** None.
