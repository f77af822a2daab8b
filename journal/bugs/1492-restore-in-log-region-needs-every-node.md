# 1492. After `restore --home` in a log region, the loss of one log node stopped writes

**Found by** an independent model tester, who saw once that the region's existing log node stayed unavailable.

**How it showed.** In 2+2+1, home and the third region's log node were lost. The backup was restored on three new log nodes of the second region, as the manual says. Writes resumed, and stopped again when one of the three was killed.

**Cause.** The restored group also had the region's two previous log nodes as members. They held the replaced history, so they never voted, and nothing fenced them. In a region with three previous ones, the group would have had no majority at all.

**Fix.** If the region has three other log nodes, its previous voting ones become spares. They are fenced, and keep their log for `export --data-dir`.

**Tests.** `BackupTest.makesTheVotingLogNodesOfANewHomeSparesIfItHasThreeOthers`; `operator_restore_in_log_region_needs_every_node` on real processes.

**Cost.** In that case, `restore --home` refuses a previous log node, and names the new ones. All of them must be restored with the same release.
