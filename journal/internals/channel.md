# The channel

The channel carries the home log's records to every region. Log nodes and relays store it in segment files. Relays and
shards subscribe to it from any `seq_no`.

## Who feeds whom
| subscriber | source, in order of preference |
| --- | --- |
| A region's WAN relay: one of its three voting relays that is current and can write its disk | A log node of the [nearest log region](../../docs/recovery.md#choose-a-log-layout), and there the leader first; another log node; the WAN relay of another region |
| The other voting relays | The WAN relay; in a region that is cut off, the peer with the longest log |
| Further (leaf) relays | A voting relay |
| Shards | Their node's assigned relay; another of the pool; any current relay of the region |

The pool is the region's leaf relays if it has at least three, and otherwise all its relays. An index node that is in the pool
is assigned to itself, and the others are spread evenly. A shard returns to a better relay once that has been current for 5 to 10 s.

Every subscriber changes its source by itself when that dies, pauses or falls behind, and relays return to the
preferred source when it recovers. The WAN relay keeps its role until it fails; the first eligible voting relay then takes over.
It also gives the role up when its sources are 0.6 s behind those of a peer, as when it reaches only a minority of the log nodes.

The log nodes, and the voting relays of each region, report a peer that answers 0.2 s later than another or is 0.4 s behind them, until 2 s after that ends.
A relay also reports its parent, for 30 s, if that stream slows down and is 0.8 s behind, or is 1.6 s behind at any rate. A log node that a majority reports is the last choice among the log nodes, and such a
relay hands the WAN copy over. An index node avoids a relay for 30 s once a frame from it is 0.8 s late.

While a stream to a relay lags by 0.4 s beyond its round trip, its log node sends 0.2 s of the write rate as padding to a node of its own region, twice a second.
If two such probes in a row take over 0.2 s, it logs a warning and is the last choice for 30 s.

The read point needs two voting relays, so a relay serves its voting peers first. While a frame to one has been in flight for
150 ms, its shards and leaf relays get only records that a peer has. They do not move to that relay for being ahead, and return to
a better one without the delay.

So that a takeover does not wait for TCP's slow start, each log node sends padding once on its idle connections to the voting
relays of other regions: two round trips' worth of the sustained write rate, and at most 8 MiB per relay with the default four connections. If the
log nodes do not use BBR, set `net.ipv4.tcp_slow_start_after_idle=0` on them, or Linux forgets the result.
Inside a region, the stream's connections select Reno, because BBR slows them on a host that is short of CPU.

While a region is fed through another one, its writes, probes and backfills take the
same path. A relay that has reached no leader for 3 s prefers a region that does to the other log nodes.
A relay also looks for such a region as soon as it does not reach a current majority of the log nodes.

## Packet loss
A lost packet holds the ordered stream for a round trip. When a link with a round trip above 100 ms has lost packets for 8 s, its source adds Reed-Solomon parity to the stream, and spreads it over 64 further
connections to the same port. The stream then takes about 1.7 times its bandwidth, and up to four times at low write rates, until 10 s after the last loss. It shows as `lane="coded"` in `tidemark_transport_sent_bytes_total`.

If the stream falls 0.35 s behind with parity, as on a link that is too small for it, parity is suspended for 30 s. That time doubles, up to 16 minutes, while attempts fail within 30 s. Each failed attempt costs about a second of lag.
Use BBR on log nodes with lossy links: at 0.1% loss and 250 ms, one CUBIC connection carries about 12 Mbit/s.

## Retention and faults
[`channel.retention_bytes` and `channel.retention_time`](../../docs/configuration.md#the-channel-and-backfill) limit the log on each node. A voting relay exceeds
the size to keep what its region's replicas may replay, which in a catch-up can be every write since its start. Once its disk refuses a write, it returns to that size,
and a replica that then restarts backfills again. A segment's age counts at most from the start of the process.

| event | result |
| --- | --- |
| A subscriber is behind, within retention | It replays from disk, paced to the rate at which the link starts to queue. |
| A link is slower than the writes | The stream follows the link's rate, in frames of at most 32 KiB, so reports and heartbeats still pass. The relay polls less often, and keeps its source through 1.2 s of silence instead of 0.6 s. [Flow control](../../docs/writes.md#flow-control) decides whether writers wait. |
| No reachable source retains its position | It restarts at a recent tick, and the shards [backfill](#backfill-pacing) what changed. A shard first waits up to 10 s for a relay that has just gone down, or that lags. |
| A relay starts empty | It copies from a peer what the region's replicas may still replay. |
| A segment is corrupt | The node logs the file's name, discards the rest of that file, and fetches those records from another node. |
| A segment cannot be read | The same. A node that is starting first repeats the read for 30 s. |
| The disk is full | The relay stops syncing and hands the WAN copy to a peer. It resumes when space is free. |
| A thread of a node's transport is blocked | After 1 s the node logs the thread's stack, gives up its leadership, and counts as paused until the thread resumes. Restart it if that lasts. |
| Both other voting relays are down | The relay stops at home's next election, because alone it cannot tell that from a [restore](../../docs/backup.md). It continues when one returns. |
| An index node cannot reach the WAN relay | Its backfills pass through another relay. |
| Home has another history | Relays log an error, set `tidemark_relay_history_mismatch`, and accept nothing from it until a [re-seed](../../docs/backup.md). |

## Backfill pacing
Backfills from home take the capacity that the live stream leaves on each link, and at least a tenth of the link. They
reach that rate in about 15 s, and slow down when either lane starts to queue. One log node serves each region. To set a limit while a rebuild runs:

```sh
curl -X PUT "$URL/_cluster/settings" -H 'Content-Type: application/json' \
  -d '{"persistent": {"backfill.max_rate": "50mbit"}}'
```
