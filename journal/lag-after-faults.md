# Lag that outlasted its fault

2027-01-08. **Decision:** a busy WAN stream keeps its parent, and only a long delay holds it below the log's rate. A relay's log read
covers up to 4 MB. Replicas open and keep every eighth tick. A generation that does not serve has a small send window.
Streams inside a region use Reno. A busy relay ends a log node's WAN stream as soon as another log node answers.

## The problem
[Fault run 9](fault-campaign.md) had 15,293 violations of the 3 s limit. Its logs did not say which stage was behind. The table infers that from the
positions in other messages, at 30,000 records a second. Times are the audit's.

| seconds | region, lag | evidence | cause |
| --- | --- | --- | --- |
| 243 to 252 | `far`, 3.3 s | The leader was killed. Two relays pulled the stream at once, and one then changed its log node twice in 4 s. Lag stayed near 2 s for another 35 s. | Parents, pacer |
| 276 to 297 | `ap`, 6.1 s | One node was down and the leader was killed. The point stood for 5 s, and later gained 3.8 s in 0.4 s. Then ten replicas, both copies of four shards among them, lacked a published point and replayed it. | Ticks. What delayed the first shard is unknown. |
| 302 to 305 | `far`, 3.2 s | A node was killed 18 s after another had resumed from a pause. | Probably a second copy that was still behind: log reads |
| 324 to 345 | `ap`, 7.1 s | The relay changed its parent five times, and received 212,000 records in 10.8 s. | Parents, pacer |
| 345 to 385 | `ap`, 10.3 s, and 5 s without an answer | The link was current again by 381 at the latest. `ap-4` collected garbage half as often as before, so it lacked input. Its relay also pulled the WAN copy, and finished a backfill 46 s behind the log. | Log reads on a node without spare CPU, and ticks |
| 747 to 768 | `ap` and `eu`, 10.9 s | In each region, a node that the driver's unsynced old disk had left down, and then a second fault. | The driver |

Relays now log each stage's lag, and publishers what limits each lagging subscription.

## The link
The simulated link has no congestion window, and on overload it delivers almost nothing. [wan-link.py](lag-after-faults/wan-link.py) therefore runs the real
channel on the kernel's BBR, over a link like the campaign's: 200 Mbit/s, 250 ms, a queue of 50 ms for each host, 82 Mbit/s of writes, a backfill, and 10% of the messages
reordered and duplicated. A delay that varies from 0 to 60 ms represents a host that is short of CPU.

**The pacer took any delay over 20 ms for a full link.** With a backlog it then sent 0.85 to 0.97 of what had been delivered, and its floor expired after 4 s. Under the varying
delay it fell to about a sixth of the log's rate, and stayed there. `d27396d` never went below 1.3 times the log's rate, which flooded a slow link instead. Now a delay under 150 ms
keeps the floor at 1.4 times the delivered rate, up to 1.4 times the log's sustained rate, and halves the growth instead of ending it.
A first version used the log's *peak* rate. After a burst of writes, it dropped 24 MB in the simulation, against 1.3 MB.

**Each change of parents caused the next.** The old and the new stream overlap, two of them do not fit the link, the losses delay the parent's statuses, and the
other log nodes, whose queues are empty, then look better. `d27396d` had the same rules.

| before | now |
| --- | --- |
| A relay returned to the leader at once. | Not while the log grows by 2.5 MB/s or more. A follower costs 5 to 10 ms. |
| A parent with late statuses counted as behind. | Not while it has a backlog for this relay, or its statuses are late. |
| A parent was dropped after 1.2 s without a status, or 150 ms without a frame. | Frames prove both directions, so it stays while they arrive. |
| While a relay changed its log node, an earlier peer took the WAN copy over. | The relay keeps it. |

Returning to the leader only after the backlog had ended was tried first. The return itself then raised the lag from 0.7 to 4.3 s.

With the leader paused for good, three runs each, alternately, on a busy machine:

| | `d27396d` | run 9's code | run 10's code |
| --- | --- | --- | --- |
| Maximum lag in the next 18 s | 1.6, 1.3, 1.1 s | 1.7, 1.7, and 14.8 s, still growing | 1.7, 0.5, 1.1 s |

**One probe decided a replay's rate.** After an outage it mostly measured TCP's retransmission timeouts, and the rate then needed 8 s to grow from 1 Mbit/s. Probes now repeat, with
0.2 s of the measured rate, while each gains half. After a cut of 8 s, lag peaked at 11.1 and 11.2 s, against 18.2 s with one probe. Run 9's code did not catch up at all,
and `d27396d` changed its parent eight times and peaked at 18.8 s; one run each.

A link that stays below the write rate still costs more than it must. Six seconds at 70 Mbit/s gave about 7 s of lag, against 11 s on `d27396d`; the missing capacity explains 2 s.

## Log reads
A shard whose subscription is over 0.4 s behind the relay's head is served by one log read at a time. Each read covered 512 KB of compressed batches, which is
50 ms of the log. On a relay whose threads wait 2.5 times their run time for a CPU, a read and its callback can take longer than that, and the shard then never catches up.
`d27396d` had the same limit. But it gave subscriptions four times the credit, so fewer left the head, and its backfills were niced.

A read now continues to its limit of 4 MB of decoded records, about 150 ms. Index nodes without a relay also take the one that pulls the WAN copy last. In the campaign's
layout they had taken the first two relays, which left the third with 5 of 49 subscriptions.

Flow control still does not slow writes for a second copy.

## Ticks
A replica kept the newest two ticks of each level above the point, and a replica with a backlog opened only the highest level in its queue. Both rules are from `d27396d`.

- Every second tick lived for 200 ms. A relay that needed longer to publish it named a point that no replica held.
- A shard that is 2 s behind found a common tick up to 2.75 s old, by calculation, and now 2.15 s. Its own steps could be as long as its backlog, and the point waited for each.

A replica now keeps every tick for 16 more, and every eighth for 128. Past the point, a step ends at every eighth tick, unless the queue holds 128 or more. At first that applied before the point too, and
`RestartedReplicaTest` showed that a slow replica then caught up later. Keeping *all* ticks for 3 s was
rejected without a measurement: each report lists them, so a region that is behind would get more work.

## Run 10
This run had the changes above, but for the repeated probe. The new messages named two further causes, both at home.

**A leader that was short of CPU sent 4 MB/s to the relay beside it,** with a full window of 8 MB and round trips of 2 s. The followers were nearly idle, but the relay preferred the leader.
A relay at home now leaves a log node once it has been behind for 0.4 s, and the rule for a busy log keeps it from returning.

BBR sizes its window for the least round trip, which on such a host is far below the usual one. One connection between two network namespaces, whose forwarder stalls for a mean of 30 ms at
every second step, and whose sender wakes 10 ms late, carried these MB/s in two runs:

| | `TCP_NOTSENT_LOWAT` of 128 KB | no limit |
| --- | --- | --- |
| BBR | 10.1, 11.0 | 24.5, 27.1 |
| CUBIC | 33.7, 32.5 | 35.5, 38.5 |

The live lane inside a region no longer sets that limit. CUBIC would gain more, but an unprivileged process may not be allowed to select it. That this limited the leader is inferred.

**A rebuild's replays delayed the serving shards of a restarted node.** All seven were equally far behind, up to 34 ticks, from the moment when its shards of the new generation began to replay. Their relay
had three idle cores and no backlog for them. A node's subscriptions share one connection, on which each could queue 8 MB. One of a generation that does not serve now has a window of 1 MB, and of
128 KB while its round trip exceeds 300 ms. The relay takes the serving generation from the catalog; it had assumed the oldest, which is wrong while one is retained for a rollback.
Only a unit test covers that window.

With these changes, three runs each on the link above gave at most 1.1, 1.0 and 1.1 s of lag after a pause of the leader, and 1.3, 0.9 and 1.7 s after a kill, each with one change of parents.
Six seconds at 70 Mbit/s still gave 7.2 s, with two changes.

## Run 11
A whole region was over 2.5 s behind four times. The other such messages under load came from single relays during or just after their own pause or partition.

| seconds | region, lag | evidence | cause |
| --- | --- | --- | --- |
| 75 to 83 | `far`, 3.3 s | No fault began. The relay dropped its log node during a backfill, and the old and the new one then retransmitted 56 and 120 packets a second. | Two WAN streams. Packet loss probably caused the change. |
| 226 to 228 | `far`, `lag_ms` 2.9 s; the audit saw under 2.3 s | The leader was killed, two relays subscribed at once, and the new leader retransmitted 69 packets a second. | Two WAN copies |
| 528 to 582 | `eu`, 28 s, and 34 s without an answer | `eu-1` was paused. `eu-2`, whose host withheld up to 1.4 of 6 cores, took the WAN copy and stayed current. Its connections to the other nodes had round trips of 1 to 2.4 s, with idle cores at both ends. | Slow connections inside the region, and a point that needs two relays |
| 563 to 572 | `ap`, `lag_ms` 4.1 s | Flow control stopped waiting for `eu`, and the log grew by 56,000 records a second for 2 s. The relay changed its log node twice, and both then sent at 128 Mbit/s on a link of 200. | Two WAN streams |

**The old stream stayed open for up to 2.5 s, until the new one had caught up.** If the old parent was still alive, the new stream had to overtake it on a link that two do not fit.
With a busy log, a change between remote log nodes now closes the old stream at the new one's first message. In `SharedLinkTest`, a parent that is silent for 400 ms cost 1.77 s of lag and 41 MB of dropped
packets, and now 1.04 s and 5 MB. Pauses of 350, 450, 500 and 550 ms gave the same results before and after.

**Removing `TCP_NOTSENT_LOWAT` was not enough for a host that is short of CPU.** The live lane inside a region now selects Reno before it connects. Unlike CUBIC, Linux allows it to every process by default.
[stalled-host.py](lag-after-faults/stalled-host.py) carried these MB/s, in three simultaneous runs each on a busy machine. The log needs 10.

| the forwarder's mean stall | BBR | Reno |
| --- | --- | --- |
| 30 ms | 31.1, 31.6, 31.9 | 38.4, 43.3, 44.4 |
| 80 ms | 5.9, 7.4, 9.7 | 18.6, 20.3, 20.4 |

A first version stalled at every second step, and selected the algorithm after connecting. At 80 ms, BBR then carried 22 to 26, and Reno 14, 30 and 32.
The run recorded no TCP state, so that BBR limited `eu-2` is inferred.

### What is left
- **A region answers nothing while only one relay is current.** `eu-2` raised its own register to ticks that `eu-3` synced 2 to 9 s later, and an exchange times out after 0.5 s. The point therefore stood for 10 to 17 s
  at a time, and the replicas had released each one before it was published. Proposing only ticks that a second relay has synced should limit the lag to that relay's. That was not tried.
- Two relays of `far` subscribed at once after 2 of 14 faults of the leader. The cause is unknown.
- At 81 s, the point of `far` stood for another 1.5 s after the WAN relay had caught up. One node was recovering, and `far-3` changed its parent twice.
- While `eu` replayed, from 573 s on, it changed its log node and its WAN relay, which cost about 6 s more.

## Not changed
The alternation of `SATURATED` and `IMPAIRED` followed from positions that advanced in steps of seconds.
