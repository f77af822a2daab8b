# 1540. A load of a recreated index fails beside another load

**Found by** a run of all reproduction scripts: `operator_export_after_index_change` loads three exports at the same time.

**How it showed.** One index had been deleted and created again after the backup. Its load ended with "was deleted during this load; load again", and the write hold stayed. Nothing was lost.

**Cause.** During a hold, each load repeats the lost deletions of indexes. A load that found no difference kept the state of home that it had fetched at its start. Another load had deleted the predecessor since, and this one tried to delete it again.

**Fix.** The load fetches home's state after the comparison in both cases.

**Test.** `ExportTargetTest.continuesAfterAConcurrentLoadHasRepeatedTheLostDeletions`, which fails without the fix. The script shows the race only by chance.

**Cost.** One more request per load during a hold.
