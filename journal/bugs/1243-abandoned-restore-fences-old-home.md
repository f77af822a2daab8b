# 1243. A restore that is abandoned during its hold fences the intact home

**Found by** an independent model tester of the operator's tools, on real processes.

**How it shows.** Home is cut off, and is restored in another region. The operator stops the new log nodes before `recover`, and the link heals. All old log nodes are fenced, so no home takes writes. Nothing is lost.

**Cause.** `Membership.offerSnapshot` compares histories at the node's last catalog, which usually precedes the backup. It finds no conflict, and takes the restored snapshot as its own. The gossip of
[904](904-fence-takes-only-direct-link.md) then sends it to the old home.

**Fix.** A snapshot says whether its catalog holds writes. Of a restore in its hold, a node takes only the log nodes, as it already did if its catalog conflicted (`Membership.isTentativeRestore`). It forwards such a snapshot when a restored node sends it,
and so only while that home runs. Once the hold has ended, or with `--skip-exports`, the snapshot spreads as before.

Two things had depended on the spreading.
- A node that is no peer of a restored log node, such as a gateway of a third region, learned of them from its relays' snapshots. A voting relay now forwards the restored snapshot to its region ([1493](1493-gateway-never-learns-restored-log-nodes.md)).
- A later restore ranks above each one that its nodes have heard of ([701](701-crashed-log-node-ignores-fence.md)). The gossip now carries that number by itself, which fences nobody.

**[An earlier attempt](1243-await-restored-catalog.patch)** took only the log nodes of any snapshot that replaced the node's history. In one of two runs, the region of the restore then took no write for 40 s. The likely cause: until its first leader, a restored catalog has no `resumeSeqNo`,
so it replaced nothing, and was taken whole. The region then no longer listed the old log nodes. The rule now uses the epoch of the restore. That attempt also weakened the fence of a restore without a hold.

**Rejected:** a second reader's design, in which the restored group fences only from the first `recover`, `load` or `resume-writes`. It loses writes that the fence saves. If the link heals briefly before `recover`, and is then cut again, today's contact stops the old home for good.
With that design it confirms writes for as long as the second cut lasts. They conflict with the new home's, or are lost with the old one. The regions would also still have taken the restored topology.

**Tests.** `ADOPTS_HELD` in `models/restore_fence.pml`; `TopologyGossipTest.tellsTheOldHomeOfARestoreUnlessItWasAbandonedDuringItsHold`; `operator_abandoned_restore_fences_old_home` on real processes.

**Cost.** During the hold, an old home that reaches only a third region is fenced at that region's next exchange with a restored node, and not at its own first one. The delay lasts as long as that region is cut off from the restored home. In a tester's run with the restored nodes paused, the old home confirmed 52 writes, and was fenced within 3 s of their resumption; `recover` kept all 52. Behind two regions, it is fenced when the hold ends.
The regions list the abandoned log nodes until the next catalog, so their own region is yellow meanwhile.

**Limits.** The old home is still fenced if it meets the running restore, or a region whose log has followed it. Both are contacts with the new history, and such a region cannot return to the old one without a re-seed. A node whose voting relays are older than the backup's takes the whole snapshot too ([1590](1590-emptied-node-spreads-abandoned-restore.md)).
