# A restore that keeps the cluster

**Problem.** After the loss of a home-only log's region, a model that followed the manual needed ten commands. It ended in a new cluster with new keys, and a second set of nodes in every region.

| option | result |
| --- | --- |
| `--replace-topology` under the old cluster id | Rejected: the old log nodes leave the topology, so nothing can reach and fence them. |
| The backup's topology with three more log nodes, and the old ones as spares | Chosen: it is the state after a move of home. Gossip already tells a region the log nodes of another history, and spares already get fences. |

`recover` runs the exports, the re-seed and the loads. It changes nothing before every export is on disk.

**Which of two groups wins.** Raft terms do not tell: an old home that reboots skips to the clock. A restored group fences any group that was never restored. Between two restored groups,
`History.resumeSeqNo` decides, which is the clock at a group's first leader. `models/restore_fence.pml` checks this, and the first rule failed it in two ways: [701](bugs/701-crashed-log-node-ignores-fence.md).
The simulation has one committed history in place of Raft, so it cannot run two groups.

**The old home's last writes.** Its region re-seeds on contact, so `export --data-dir` reads a log node's store and [the rest of its log](bugs/702-export-omits-unflushed-writes.md). By position alone, the rows of the earlier export would win over these newer ones.
Each index therefore records the range of its last write hold, in which only exports wrote, and versions decide within it.

**Measured once,** with `operator_restore_in_another_region`: two regions, five documents, nine nodes on five cores. From the first `restore`, `recover` returned after 65 s, of which it waited the last 30 for the old home.
The old log nodes were fenced within 2 s of the heal. Of the four writes that only they held, three were recovered, and one was rejected in favour of a newer write. The first attempt found [541](bugs/541-reseed-forgets-new-log-nodes.md).

## Decided: a region without home stays at its last tick

It omits the records after that tick which its relays hold, up to 100 ms of writes, until `recover` loads them. Its answers are exact at their watermark, which excludes those writes, and become labelled stale.

No tick allows more. Only home can assign a tick its `seq_no`, and a region cannot tell a destroyed home from one that is cut off and has given the next position to a write. So the position would have to be one that is no tick.
Such a watermark would be exact, so this is a decision on cost, and no impossibility.

It would also close only part of the window. A region lacks the saved writes that were still on the link, 40 to 125 ms of them on the standard network, whatever it does with the rest.
A sold listing could stay searchable in either design, and only [log nodes in three regions](log-regions.md) prevent that.

| option | obstacle |
| --- | --- |
| The relays append a tick | No exact watermark allows it. A tick takes a `seq_no`, and a home that is only cut off has given that one to a write, which `min_watermark` would then claim. |
| Home ends every batch that has a delete with a tick | At the peak nearly every batch has one, and each tick costs every replica a reader. Not measured. |
| A read point at the last record, without a tick | It would be exact. But readers, commits and the replay after a power loss (I5) all stop only at ticks in the log, and retention counts their numbers. Each replica would need a second kind of position. Not built. |
| Home reserves a position after each batch, where relays may insert a tick | Relays stop at different batches, so their logs would differ, and each would give the next tick number to another position than home has. Not built. |
