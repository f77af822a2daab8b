# 500. Spare log nodes with old logs elected a second leader

**Found by** an independent model tester, on real processes. No release had it.

**How it showed.** Move a home-only log to another region. Cut the old home off, and reboot its three spares with `log` directories from before the move.
They elected a leader, although `node.topology` named them spares. Their region then refused writes with 429 and advised `load` or `resume-writes`, also after the heal.
With current disks it rejoined.

**Cause.** A node without a witness waited only for the members that the best answering log names. Old disks agree on an old group. Before spares, a former member no longer ran.

**Fix.** A recovery with neither a witness nor an active majority also needs answers from a majority of the topology's log nodes. `--force-recovery` overrides that.
Restricting the rule to nodes that are spares would miss a move in which only one has left. `models/second_home.pml` is violated without the rule (`NO_TOPOLOGY_MAJORITY`).

**Test.** `LogMembershipTest.electsNoLeaderAmongSparesWithLogsFromBeforeTheMove`.

**Cost.** If three nodes were added to three and none of them runs, a reboot of the old ones stops writes until one starts.
