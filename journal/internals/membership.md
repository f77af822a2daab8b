# Details of drains, moves and lost nodes

## What a drain does

A node goes from `active` through `draining` to `drained`. It is drained once the active nodes that are up meet the minimum
for each of its roles, and the steps below are done. The leader takes them on the region's reports, so a drain waits while
its region is cut off, and continues under a new leader.

| role | step |
| --- | --- |
| `index` | Its replicas move. It serves each until the new holder has the read point. If no copy of a shard is up, the new holder restores it from home. |
| `relay` | If it is one of the three voting relays, a leaf relay takes over. A region does this for one relay at a time, and only while the other two have recovered. Any one of the four relays may fail meanwhile. |
| `log` | It leaves the Raft group once every active log node has recovered; if it is down, three suffice. A leader takes writes until it hands over, which precedes its removal. It is drained when every member that answers has applied its removal. |
| `gateway` | None. It answers until it is stopped. |

A relay beyond a region's three voting relays is a leaf relay: it copies the log from them and feeds index nodes.

## Shard moves

The leader keeps `number_of_replicas + 1` copies of each shard on distinct nodes, or one on every active index node if
there are fewer. Each node gets a share of each index's copies in proportion to its `weight` in `cluster.yaml`.
The shares are rounded so that the totals over all indexes follow the weights too. Copies also spread over [zones](../../docs/membership.md#zones). Measured load moves nothing.
Once the counts have settled, a node [exchanges a shard](../placement-by-size.md) with one that has under 80% of its documents per weight.

A search is cheapest if the nodes hold identical groups of shards. A new generation has such groups if the weights are equal and the
node count is a multiple of the copy count. Later moves keep to the groups where they can, but no copy moves only for that.

Set the weight to the CPU that a node has left for its replicas: beside 8-core index nodes at 100, give a 6-core node that
also runs a relay and a gateway about 40. To change a weight, edit the file and run `cluster add NODE` again.

A new copy is fetched from any current peer, or from home if there is none. The region is yellow from when its read point has the change until then. The copies of a
rebuild never delay those of a generation that serves.

| copies in progress | limit |
| --- | --- |
| in a region | One for each node that has a current replica, and at least 2; or `placement.max_concurrent_moves` |
| of a shard | One for each current copy, while copies are added. Moves go one at a time. |
| to a node | 2 |

A node that is down keeps its replicas until it is [lost](../../docs/membership.md#a-node-that-stays-down) or you drain it, and the region does no balancing meanwhile. A node deletes the files of a replica
that has moved about two seconds after the new holder has the read point, and only while it reaches two voting relays.

## Stop and restart

On SIGTERM a node stops its roles in this order, within 30 s:

1. The gateway refuses new connections and finishes its requests, for up to 15 s. Each response has `Connection: close`, and
   idle connections are closed once the clients have used none for 1 s.
2. The index and relay roles refuse calls, which then go to another node.
3. A leader commits the writes that it has proposed, and hands over. Gateways resend the others to the new leader.

For a rolling restart, restart one node at a time, and wait for `GET /_cluster/health?wait_for_status=green` in its region
before the next. No request fails if each index has a replica and clients use another gateway when a connection is refused. Let the load balancer
check `GET /_ready`.

## A node that stays down

A node is *lost* once it has been down for `placement.replace_after`, by default 5 minutes. `cluster nodes` shows that. The time counts only
while at least two voting relays of its region report to the leader, and none of them reaches the node. So nothing moves in a region that is cut off, and a new
leader counts from zero. A node that is recovering is not down.

| its duty | moves | stays |
| --- | --- | --- |
| A replica | To another node, at the rate of [shard moves](../../docs/membership.md#shard-moves); if necessary, into a zone that has a copy | If every other node has that shard, or lacks the capacity below |
| A voting relay's vote | To a leaf relay, one at a time | While another voting relay is down or recovering |
| A log node's vote | An even group drops the member, which becomes a *spare*. An odd group first admits a spare of the same region. | Without a spare in an odd group; while a log node is recovering or draining; while the log moves to another home |

No vote moves if a zone or a region would get a majority that it lacked. After the loss of one of three zones, its votes therefore stay, and
the region tolerates no further failure of a voting relay or log node. To replace a single machine's votes, run a further relay and log
node in its zone or in a fourth one. A fourth log node votes until another is lost, so only in a fourth zone does it leave the log able to lose any zone.

| a replica does not move | unless |
| --- | --- |
| To a node that would have less free disk than its reserve plus a quarter of its replicas' size, or more than `limits.max_replicas_per_node`. This also limits balancing. | You drain its node. |
| While less than half of the region's index nodes are up, by weight, or searches queue for over 50 ms on average | No copy of its shard is up, or you drain its node. |

Health is yellow while a lost node has a replica or a vote, and then green with a warning. New indexes and rebuilds place nothing on it.

Before maintenance that takes longer, raise the time, and reset it with `null` afterwards:

```sh
curl -X PUT $URL/_cluster/settings -H 'Content-Type: application/json' -d '{"persistent": {"placement.replace_after": "12h"}}'
```
