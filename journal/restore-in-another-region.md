# A restore that keeps the cluster

**Problem.** After the loss of a home-only log's region, a model that followed the manual needed ten commands. It ended in a new cluster with new keys, and a second set of nodes in every region.

| option | result |
| --- | --- |
| `--replace-topology` under the old cluster id | Rejected: the old log nodes leave the topology, so nothing can reach and fence them. |
| The backup's topology with three more log nodes, and the old ones as spares | Chosen: it is the state after a move of home. Gossip already tells a region the log nodes of another history, and spares already get fences. |

`recover` runs the exports, the re-seed and the loads. It changes nothing before every export is on disk.

**Which of two groups wins.** Raft terms do not tell: an old home that reboots skips to the clock. The catalog's `knownLossSeqNo` is the clock at the last restore or write hold, so a restored group fences only a lower one. No Spin model or simulation covers the fence.

**The old home's last writes.** Its region re-seeds on contact, so `export --data-dir` reads a log node's store. By position alone, the rows of the earlier export would win over these newer ones.
Each index therefore records the range of its last write hold, in which only exports wrote, and versions decide within it.

**Measured once,** with `operator_restore_in_another_region`: two regions, five documents, nine nodes on five cores. From the first `restore`, `recover` returned after 65 s, of which it waited the last 30 for the old home.
The old log nodes were fenced within 2 s of the heal. Of the four writes that only they held, three were recovered, and one was rejected in favour of a newer write. The first attempt found [541](bugs/541-reseed-forgets-new-log-nodes.md).

## Not done: showing the records after the last tick

A region that loses home answers from its last tick, so it omits up to 100 ms of records that its relays hold, until `recover` loads them.

| option | obstacle |
| --- | --- |
| The relays append a tick | No exact watermark allows it. A tick takes a `seq_no`, and a home that is only cut off has given that one to a write, which `min_watermark` would then claim. |
| Home ends every batch that has a delete with a tick | At the peak nearly every batch has one, and each tick costs every replica a reader. Not measured. |
| A read point at the last record, without a tick | It would be exact. But readers, commits and the replay after a power loss (I5) all stop only at ticks in the log, and retention counts their numbers. Each replica would need a second kind of position. Not built. |
