# Replica placement

2027-01-06. **Decision:** replicas follow the weights in `cluster.yaml`, never measured load. Since 2027-01-08, ties are broken toward
identical groups of shards.

## Weights

Replicas were placed by count. In the [fault campaign](fault-campaign.md), 6-core nodes that also ran a relay and a gateway had under
one idle core, and the 8-core index nodes beside them had six.

| option | judgement |
| --- | --- |
| Measured load | A move changes the load that caused it, and costs gigabytes. It needs damping that we could not test at scale. |
| Reported core count | 6 against 8 is the wrong ratio: the other roles took about half of the small nodes. |
| **A `weight` in `cluster.yaml`** | The operator must set it. Placement stays a function of the catalog, so it cannot flap. |

Giving each copy to the node with the lowest `(count + 1) / weight` within its index fails for small indexes: every one-copy index picks
the heaviest node. So a node's share of an index is a quota that may be rounded either way, and the totals over all indexes decide the
rounding. A move lowers the distance from the quotas, or keeps it and leaves the target no more loaded than the source, so the moves end.

## It flapped all the same

In the next campaign, 26 replicas of the listings' second generation were deleted from a node, although no node had been added or
drained. Each move made its region yellow, and cost a copy and a replay. The logs show the moves; the causes are from the code.

| cause | change |
| --- | --- |
| The quotas were divided among the nodes that were up, so a failure changed them, and the return changed them back. | No balancing while a node is down. |
| A new generation was rounded against the totals, its own predecessor included. After the cutover the totals were uneven. The audit's small index was rebuilt every few seconds. | The predecessor does not count. |
| The totals were evened out with the oldest index, which was the large one. | Smallest shards first; larger ones only once those have settled. |
| With unequal weights, any gain justified a move. | The target must end no more loaded than the source. |

With weights of 100, 100, 40, 40 and 40, the two large nodes also held both copies of most shards, so one recovered from the other alone.
They now share 4 of 10, which is the minimum.

## A restart during a rebuild

A restarted index node replayed both generations at once, on 8 cores that were saturated, and its serving replicas were often not current 30 s
later. It now opens the replicas of a generation that is being built only after the serving ones have reached the read point. By arithmetic, 7
shards that take 2.6 cores per generation replay 20 s in 10 s alone, and in 37 s beside the other generation. The gain has not been measured; each replica now logs its
time to the point.

## Growth

A region copied two replicas at a time, and one per shard. Going from 3 to 30 nodes, and from 2 to 15 copies of 6 shards, adds 78
copies: at least 39 rounds. The limit now grows with the nodes that can be sources. `MembershipTest` takes 7 rounds, of 3, 6, 12, 24, 30, 5 and 1
copies; three of those are moves that even out the last round.

One copy per *replica* that is current would take 3 rounds. But each of the first nodes would then send four copies at once, while
those nodes alone carry the read point and the searches.

## Groups of shards

2027-01-08. Each node that a search calls costs a request, a parse and spare hits. We guessed that new generations were scattered, but they
already had identical groups. Growth scattered them. The balancer now breaks its ties by `ShardGroups`, with the same number of copies moved.
The table has the nodes per search after growth from 3 nodes and 2 copies, from `MembershipTest`.

| shards, copies, nodes | before | after | minimum |
| --- | --- | --- | --- |
| 6, 4, 12 | 3.2 | 3.2 | 3 |
| 12, 2, 6 | 4.0 | 3.0 | 3 |
| 12, 4, 12 | 3.8 | 3.0 | 3 |
| 24, 4, 24 | 7.8 | 6.9 | 6 |
| 120, 3, 60 | 29.6 | 21.0 | 20 |
| 6, 15, 30 | 2.0 | **2.2** | 2 |

Swaps would reach the minimum, but each costs two copies of a shard, and an upgrade would start them unasked. They were not built.

## A node that stayed below its quota

2027-01-08. A property test found weights, about once in a few hundred tries, at which no single move helps: the node below its quota already has
every shard of the nodes with a surplus. Preferring that node as a target did not prevent it. The balancer now makes two moves, through a third node.
One always exists, because every shard has the same number of copies. 10,000 tries then passed.

The mirror case remained: a node above its quota, and none below. The same two moves now serve it, and 30,000 tries passed.
