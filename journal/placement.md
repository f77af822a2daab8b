# Replica placement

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
rounding. A move lowers the distance from the quotas, or keeps it and lowers the higher of two loads, so the moves end.

## Growth

A region copied two replicas at a time, and one per shard. Going from 3 to 30 nodes, and from 2 to 15 copies of 6 shards, adds 78
copies: at least 39 rounds. The limit now grows with the nodes that can be sources. `MembershipTest` takes 7 rounds, of 3, 6, 12, 24, 30, 5 and 1
copies; three of those are moves that even out the last round.

One copy per *replica* that is current would take 3 rounds. But each of the first nodes would then send four copies at once, while
those nodes alone carry the read point and the searches.
