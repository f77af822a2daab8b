# What grows with the node count

## Method
The whole-cluster simulation ran one region with 16 shards, two replicas per index node, three relays and 20 gateways, at the
default timers. Every message was encoded and counted for 5 s. Counts and bytes are deterministic. CPU is the time of the
relay's events and of encoding, without decoding, system calls or TLS, on a busy machine. The write rate was a few dozen a
second, so the data stream below is arithmetic. Nothing here was measured on real processes.

## Per voting relay
| | 40 index nodes, before | after | 200 index nodes, before | after |
| --- | --- | --- | --- | --- |
| Size of a status | 28 KB | 3.7 KB | 135 KB | 17.5 KB |
| Statuses sent | 200/s, 5.6 MB/s | 133/s, 0.5 MB/s | 733/s, 99 MB/s | 133/s, 2.3 MB/s |
| Reports to home, over the WAN | 139 KB/s | 18 KB/s | 678 KB/s | 87 KB/s |
| Replica reports received | 880/s of 814 B | 860/s of 235 B | 4,080/s of 790 B | 3,840/s of 227 B |
| Source polls answered | 420/s | 420/s | 2,020/s | 2,020/s |
| Exchanges, at 45,000 reads/s | 40,300/s | 10,100/s | not run | not run |

A relay's read point and its subscriptions share one thread. Its CPU at 200 index nodes, in ms per second, alternating:

| version | three runs |
| --- | --- |
| Before | 564, 601, 633 (and 1,224 in a first run) |
| All changes | 121, 114, 92 (and 212) |
| Without the slower polls | 232, 274, 222 |
| Without the spacing of proposals | 326, 349, 334 |

## What was changed, worst first
1. **Statuses grew with the square of the node count.** Every node polled all replicas ten times a second. A status now has no
   field names and three ticks per replica, which makes it 7.7 times smaller. The index nodes together poll at most 200 times
   a second, so one of 200 sees its peers a second late. It needs them only to plan a restore or to give up a moved replica.
   2,000 fault seeds passed with every fifth poll only. Gateways route by the status and still poll every 100 ms.
2. **So did the choice of a candidate,** which read all reports after each report. Proposals are now 20 us per index node
   apart, which can add 4 ms of lag at 200 nodes.
3. **Exchanges grew with the search rate,** and each reaches all three relays. With a round trip of 0.5 ms, reads hardly ever
   shared one. A gateway now starts its exchanges 100 us per gateway of the region apart. With 20 gateways the mean wait of a
   read for its point rose from 0.73 to 1.39 ms. With five or fewer, the gap is within the round trip.
4. **Each node fetched a new catalog from all three relays.** It now asks one, and the others after a failure or 50 ms. The
   catalog had 26 KB for 226 nodes, so about 120 KB for 1,000.
5. **Each voting relay exchanged heartbeats with every index node,** 33 a second each: 6,700 at 200 nodes. Their reports show the
   same, 0.55 s later. The simulation has no heartbeats, so this figure is arithmetic.
6. **The list of voting relays was computed from all nodes of the cluster** for each exchange. It is now kept per topology.

A status that changes only when a replica's state does would allow "not modified" replies, and remove the first item
altogether. It was not built, because home's flow control and rebuild monitor read positions from the same record.

## What remains, by arithmetic
| what | growth | at 200 index nodes and 20 gateways per region, 1,000 nodes in all |
| --- | --- | --- |
| Shard streams, uncompressed | writes x copies | 30,000 writes/s of 900 B are 27 MB/s per copy: 45 MB/s per relay with 5 copies, 225 MB/s with 25. Each subscription filters and encodes by itself, although the copies of a shard get the same records. Leaf relays divide this, and nothing else in this table. |
| Frames and credits | subscriptions | Up to 100 frames and 40 credits a second each: 19,000 messages/s per relay, without leaf relays. |
| Source polls | index nodes x relays | 2,000/s at every relay, leaf relays included. |
| Replica reports | replicas | 4,000/s at each voter. |
| Heartbeats of gateways | gateways x index nodes | 6,700/s per gateway, and 670/s per index node. |
| Connections | gateways x index nodes | 400 per gateway, on two lanes. |
| Reports at the leader | replicas of all regions | 75 a second, 1.3 MB/s. Home sends no more. |
| A catalog record | nodes x subscriptions | It is in every shard's stream: 400 x 120 KB = 48 MB per region and change. |

The shard streams are the next limit. They are sent from the voters' event loops too, because a shard chooses among all
relays of its region evenly.
