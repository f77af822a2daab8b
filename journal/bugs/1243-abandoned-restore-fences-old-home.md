# 1243. A restore that is abandoned during its hold fences the intact home

**Found by** an independent model tester of the operator's tools, on real processes.

**How it shows.** Home is cut off, and is restored in another region. The operator stops the new log nodes before `recover`, and the link heals. All old log nodes are fenced, so no home takes writes. Nothing is lost.

**Cause.** `Membership.offerSnapshot` compares histories at the node's last catalog, which usually precedes the backup. It finds no conflict, and takes the restored snapshot as its own. The gossip of
[904](904-fence-takes-only-direct-link.md) then sends it to the old home.

**An attempt, not applied.** [The patch](1243-await-restored-catalog.patch) takes only the restored log nodes until a local role has applied that history, unless a re-seed or other voting relays make the whole snapshot necessary. With it, the unit test passes,
and two runs of the script fenced nobody. But in one of them the region of the restore still reported the conflict, and took no write, 40 s after the heal. The cause is unknown. The region then lists six log nodes, of which no majority answers.
The patch also changes how a region without later writes finds the restored home, and the scripts of that procedure have not run with it. A fence too many loses no write, and one too few can.

**Tests.** `TopologyGossipTest.tellsTheOldHomeOfARestoreThatNoRegionFollows` and `operator_abandoned_restore_fences_old_home` are expected failures.

**Second reading,** by an independent model. Left to try besides the patch: the restored group fences only from the first `recover`, `load` or `resume-writes`, by a flag in its catalog. Before that it takes no writes, so there are never two writers that reach each other.
