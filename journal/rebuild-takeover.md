# When a copy takes over a rebuild's shard

2027-01-08. **Decision:** each prefetch ends in a durable commit, from which the copy continues if its peer is lost. A replica of a rebuild copies
any exact peer, however far behind. A cutover waits 60 s for a lagging minority. A backfill that stops for a peer does not raise the position that the peer must have reached.

## A livelock of redundant backfills
In a fault run on separate machines (two copies, 10 to 12 shards from home, 30,000 writes/s, 50 s of retention), a rebuild stood at 95 to 100%
in all five regions after six minutes. One region had built all twelve shards after 100 s.

| evidence in the logs | cause | change |
| --- | --- | --- |
| Replicas stopped their backfills and started them again 10 s later, one of them eight times. | One field was both the position from which a backfill resumes and the minimum for a copy source. A backfill stopped once a lagging peer had passed it, and stopping raised it past that peer. After the 10 s timeout for the peer's replay, the backfill started again, with a rescan. The released version has the same rule. | Only opening the replica and a gap set the minimum for a source. |
| A partition of 10 s made the copies of finished shards start backfills from zero. | A prefetch was cancelled, and its files deleted, as soon as its peer was unresponsive. Since [copies prefetch until every shard is built](cpu-scheduler.md), that also applied to finished shards. | The prefetch waits for its peer. |
| A copy that lacked 32 of 200 files lacked all 222 after that partition. | A failed request for the exact commit's description aborted the copy, although a failed chunk did not. | Both are retried, unless the generation serves. |

`RebuildRecoveryTest` reproduces the first two, and failed on them before the changes. The third has no test of its own. The first guess, two
backfills that yield to each other, was wrong: the peers were exact.

A transfer waits for an unavailable peer for as long as it has run, up to 90 s, so waiting in vain costs at most what cancelling would.

## Rebuilds that did not end
Two later runs on separate machines had no cutover under load: [one under repeated faults](fault-campaign.md), and [one at the peak](regional-peak.md) that lost a machine after 390 s.

| evidence in the logs | cause | change |
| --- | --- | --- |
| 92 s after the loss, a copy of the lost builder started from zero, and took 212 s. Emptied builders did the same for finished shards. | Prefetched files were no commit. Nothing could open them, and a restart deleted them. | Each prefetch is a commit, with the peer's cursor. The next one links the files that have not changed. |
| At 900 s, 42 of 44 live replicas had been current for over a minute. The other two were on a machine that lost 3.7 of 8 cores to its host. | The cutover waited for every live replica. **Our first guess, the dead machine, was wrong:** that wait is 10 s. | It waits 60 s, once each shard has a majority of current replicas, and at least two. |
| After eleven minutes of prefetching, those two lacked all of their 199 and 265 files. A node fetched 12 MB/s for three shards. | One chunk was in flight, and the limit of 26 MB/s ignored its round trip. Whether these files were replaced by merges or deleted by a timeout, the logs do not say. | Four chunks are in flight. A timeout no longer deletes the previous commit. |
| (From the code) | An empty replica ran a backfill beside an exact peer that was over 10 s behind. It also preceded a peer that had every document but a gap. | It copies that peer, and yields to one at a gap. |

`RebuildRecoveryTest` and `RebuildTest` have a case for all but the third, and each failed before its change.

| option | verdict |
| --- | --- |
| Copies follow the stream once their own shard is built | It protects only finished shards. At the peak it takes 0.2 to 0.3 cores per replica from the builders on the same nodes, which have under one. |
| **A commit for each prefetch** (chosen) | It also protects an unfinished backfill, for the price of keeping a merge's inputs until the next commit is complete. |
| Cut over once each shard has one current replica | With two copies, one fault in the next minute would make the index unavailable, and half of the search capacity would be missing. |

The first and the last were not measured. In the next fault run, a local rebuild of 2 million listings cut over in its three regions after 133, 167 and 191 s, while the faults went on.

## What remains
A backfill that stops for a peer, and restarts because that peer fails, resumes at the head of the stream and rescans from home. That took one shard 75 s in that run, where a replay of
the relays' log might have sufficed. Prefetched commits do not hold that log either.
