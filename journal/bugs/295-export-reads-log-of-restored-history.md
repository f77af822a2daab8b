# 295. An export took its end from a log of the restored history

**Found by** a model's audit of the fix of [239](239-export-from-region-with-shorter-log.md), by reading.

**How it showed.** Against a stub gateway: the exporting region ended where the histories part, home did not answer, one relay held lost writes, and another had followed the restored home. The file had the restored history's delete instead of the lost one, without an error. If home answered, `export` said that the region follows home, although it had reached a relay with lost writes. It was not run on processes.

**Cause.** A candidate log was compared with the region only through the region's own end, a prefix of both histories. Then the longest won, and a restore skips positions, so its log is nearly always the longest.

**Fix.** A log cannot be the end if it has passed a restore beyond the region's read point, or if home has all of it. The relays of all regions are ranked in one pass, and `export` fails, naming both, if two of the remaining logs contradict each other.

**Tests.** `IndexExportTest.ignoresALongerLogOfTheRestoredHistory`, `ignoresALongerLogThatFollowsHome` and `failsIfTwoLogsDivergeAndEitherMayBeTheLostOne`.

**Cost.** None. After a rollback of home's disks, such a region needs a running home to tell the histories apart.

**Rejected.** Preferring the region's own relays, as before: they can be the ones that followed the restored home. Excluding logs with a rollback mark: a reboot that lost nothing leaves one too.
