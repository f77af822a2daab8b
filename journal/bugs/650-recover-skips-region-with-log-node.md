# 650. `recover` did not wait for a region that had a log node

**Found by** an independent model that read the command, and then ran real processes. No release had it.

**How it showed.** Home was destroyed. Only a third region, which had one log node and was down, held the last saved write. `recover` exited with 0 without `--allow-missing-writes`.
The region re-seeded on its return, and the write was lost.

**Cause.** The command took each region with a spare log node for the lost home. But `restore --home` makes a spare of every log node in another region.

**Fix.** Only the backup's home may be absent. If home moved after the backup and was then lost, the command therefore needs `--allow-missing-writes`.

**Test.** `operator_recover_skips_region` failed once without the fix, and passed once with it. Its control was not run, and CI does not run it.

**A suspicion that one run did not confirm.** A rebooted old home could elect a leader and begin a write hold before the fence arrives. Its `knownLossSeqNo` would then exceed the new home's, so no fence would apply.
With the new log nodes stopped, no gateway showed a leader after 20 s. Once they ran again, both regions wrote to the new home. Only one of the three old log nodes had logged `is fenced` 20 s later. [701](701-crashed-log-node-ignores-fence.md) explains that, and removes the suspected case.
