# Pacing backfills beside the live stream

2027-01-08. **Decision:** a relay paces chunk requests by queueing delay, and the live stream is paced by what its link delivers.
[cpu-scheduler.md](cpu-scheduler.md) supersedes the section "CPU", and [lag-after-faults.md](lag-after-faults.md) raises the pacer's floor.

## The problem
A rebuild from home moves every document over the link that carries the live stream. The link's capacity is unknown
and changes, and the two lanes may or may not share a queue. Unpaced, a backfill fills the queue and live lag rises by
seconds.

## The first design
Index nodes pull chunks through the region's WAN relay, which delays the *requests*. The relay sees both lanes arrive,
so one place has both the signal and the control, and home needs no state per region. A region that is fed through
another one sends its requests to that region's relay, so each link has exactly one budget.

Every 100 ms the relay takes the least one-way delay of the live frames and of the chunks, each against its running
minimum. A log node stamps a chunk after it has read it, so a slow scan does not look like a queue. While a queue
stands, the rate falls below the delivered rate once per round trip. Otherwise it grows by 1.5% per round trip at first
and by up to 25% later, so it stays near a known limit and still finds a new one in seconds. The floor is a tenth of
all that the link delivers, which is a tenth of its capacity exactly when the link is full.

I chose a rate over a window because a window opens in bursts of whole chunks. A window remains as a bound for a
stalled link, when no sample arrives.

## Measurements on a deep queue
Virtual time (`SharedLinkTest`): one shared queue, 250 ms round trip, 70 Mbit/s live, 96 requests outstanding. Lag is
194 ms without a backfill.

| pacing | link | bulk | lag, median | lag, maximum |
| --- | --- | --- | --- | --- |
| None | 200 Mbit/s | 134 Mbit/s | 1,203 ms | 1,412 ms |
| Fixed, 50 Mbit/s | 200 | 50 | 194 | 201 |
| Adaptive | 200 | 122 (94% of the spare) | 201 | 292 |
| Adaptive, the 4 s after a cut to 140 | 140 | 73 | 423 | 516 |
| Adaptive, afterwards | 140 | 57 (81%) | 201 | 291 |
| Adaptive, nothing spare | 72 | 6.7 | 578 | 749 |

Real processes behind the WAN emulator: 20 Mbit/s, 250 ms, 6.6 Mbit/s live, a rebuild of 150,000 listings from home.
Lag is the region's `lag_ms` bound, which includes the probe's trip; without a backfill its median was 416 ms. The
ranges cover three windows of 5 s, after the first. One run each, on a machine with a load average of 60 to 90 on 32 cores.

| pacing | bulk | lag, median | lag, maximum |
| --- | --- | --- | --- |
| None | 11.2-12.6 Mbit/s | 1,697-1,941 ms | 2,314 ms |
| Fixed, 8 Mbit/s | 7.7-8.1 | 402-418 | 557 |
| Adaptive | 10.9-12.5 (81-93% of the spare) | 443-477 | 670 |

A fixed limit is the gentlest, but only while someone knows the link's capacity.

## What went wrong
The relay first lowered each request's `maxBytes` to 40 ms of the current rate, so that a live frame would never wait
long behind a chunk. The simulation was content, because its source ignored ranges. On real processes the backfill
fetched 4 to 10 Mbit/s, at times stalled, and live lag reached 2.4 s. The index node sizes its hash ranges by how full
chunks are against *its* limit. Small chunks made it widen the ranges, the source truncated them, and it discarded the
pipeline behind each; the mix of full chunks and small remainders also misled the relay's size estimate, which released
bursts. Now the relay leaves requests alone, and adds one chunk's transmission time to its delay target.

## Why it collapsed on a real link

On separate machines that controller gave 7.5 s of lag ([first-cluster-runs.md](first-cluster-runs.md)). The guess was that two
followers took two thirds of a link that is shared per host. That was the smaller cause. Paced UDP streams showed what
the link is: equal shares for busy hosts, and for each a queue of only **50 ms, which then drops**. The kernel runs BBR.
The emulator and the simulation both had a queue that never drops. Sampling `ss -ti` five times a second showed the rest:

1. The rate grew by 25% per round, and the bulk lane's delay target, 120 ms, cannot occur in such a queue.
2. Live packets were dropped at 73 Mbit/s of bulk on a 100 Mbit/s link. BBR had never left its start-up phase, and paced
   at 1.3 to 3.4 Gbit/s, so its retransmissions overflowed the queue again. (That cluster had run uncapped at first.)
3. One loss on the control connection delays the leader's statuses by about 400 ms, so the relay changed its parent,
   although frames were still arriving.
4. Each new subscription began with a burst of 4 MB, six times the queue. Live delay reached 3.7 s with bulk at 3 Mbit/s.

## The present design

| change | reason |
| --- | --- |
| The bulk rate grows by at most 2% of *both* lanes per round, and by 0.03% more per round after a decrease | An overshoot must fit the queue for the 350 ms until it is seen. In the simulation, 4.5% gave 1,316 ms of lag at the start, and 2%, with the next change, 727. |
| The limit yields in proportion to one interval's delay; the estimate falls by 15% only after two | Yielding is cheap to undo, and a pause of the process looks like a queue. |
| The live lane has a reservation, which falls over 15 s | The bulk lane no longer takes what flow control frees. Reserving the *peak* failed: the burst after each loss doubled it. |
| One follower serves a link | The live stream keeps half of a link that is shared per host. The leader as the source was tried once: it lost 1.7 of 4 cores to other tenants in that run, and acknowledgements took over 1 s. |
| The live stream is paced by rate (`SendPacer`), and a backlog under 120 ms at 1.4 times the log's rate | A replay or a burst of writes no longer overflows the queue. It costs up to 70 ms when the write rate jumps from idle. |
| A source whose frames arrive stays a parent for 1.2 s without a status | A loss is not a failure. |
| Early retransmissions add at most 5%, not 20% | TCP repairs the same loss at the same time. |

Separate machines: home and one region, 250 ms, 90 Mbit/s, 12,000 writes/s (34 Mbit/s), 800,000 listings, one run each, in
this order. The build had neither the smoothing of bursts nor the memory segment. "Link" is the benchmark's `wan` stage.

| pacing | bulk | link, p50 / p99 / max | lag in the region, p99.9 | refused |
| --- | --- | --- | --- | --- |
| Adaptive | 36 Mbit/s after the ramp (about 65% of the spare) | 131 / 490 / 520 ms | 770 ms | none |
| None, and no CPU limit | 1 to 48 | 26,346 / 30,409 / 30,409 | 30,671 | none |
| Fixed, 30 Mbit/s | 30 | 129 / 672 / 807 | 2,114 | none |

The load generator stalled for about 7 s in the warm-up of the last two runs. In the last, the burst after it fell into the
rebuild's first seconds and caused its tail: from then on, the live lane's queueing delay stayed under 120 ms, and the lag was
in the index nodes. So a fixed limit is still the gentlest on the link. The
adaptive run lost live packets about once in 8 s, each time for one round trip, with the link only 83% full. That led to the
smoothing. An adaptive run at 15,000 writes/s on 100 Mbit/s, whose leader lost 2 of 5 cores, refused nothing and had a
p99.9 of 1,450 ms. The first controller had 7,143 ms there and refused 7%, on index nodes of 6 cores in place of 8.

`SharedLinkTest` now has such links: packets, drops, retransmission after a round trip, and blocking per connection. Lag is
194 ms without a backfill, on 200 Mbit/s:

| queue | live | bulk | lag, maximum |
| --- | --- | --- | --- |
| Deep | 70 Mbit/s | 107 (83% of the spare) | 224 ms |
| 50 ms, shared | 80 | 94 (78%) | 229 |
| 50 ms per host | 80 | 99 (82%) | 463 |
| 50 ms per host | 105 | 68 (71%) | 762 |

## The live lane's own tail

Without a backfill, the link's median was half a round trip plus about 5 ms, but frames were 200 ms late in half of all
2 s windows. Neither slow start nor credit did that. Every 10 s, BBR closes a connection's window to four packets to
measure the round trip, and the transport kept giving that stripe its turn. It now asks the kernel for each stripe's free
window. At the same 15,000 writes/s, the worst delay in eleven windows of 3 s was then 69 ms, and under 30 ms in nine.

Random loss was only simulated, without TCP's congestion window. At 0.1% of the segments and 70 Mbit/s, the stream loses six a
second, and since it is applied in order it is nearly always waiting for one. The median rose from 194 to 389 ms and the maximum
to 737, and a backfill got 62% of the spare link. A p99.9 of 500 ms is then out of reach: half a round trip, one retransmission
and a tick already take that long. More stripes cannot help. Parity frames could, but on TCP each loss also blocks what follows it
on its connection, so they need datagrams. I did not build that.

## CPU

Home's own region has no link to pace it, and a nice value covers neither merges nor garbage collection. `BulkExecutor`
limits the CPU time of bulk tasks by the delay that they cause: the time from a batch's arrival until a serving shard has
applied it, and the wait of an empty task in the search pool. A target for the machine's utilization was the alternative,
but these nodes were slow with two of eight cores idle. In home's region, p99.9 of the lag during a rebuild was 770 and
1,065 ms in two runs with the limit, and 1,491 ms in one without; the median was 279 and 191 against 317 ms. The limit
cannot remove the second generation's live work: on nodes that lost cores to other tenants, lag passed 1 s with bulk work at its tenth.

## Five regions at 30,000 writes/s

With all of the above and the memory segment (`f27ba07`, 2 million listings, 200 Mbit/s, one run), a rebuild from home refused
no write and took 135 s. The maximum lag was 1,311 ms. Its p99.9 was 651 to 758 ms in three regions and about 1,200 ms in two,
home's own among them. The link's stage stayed under 420 ms. The bulk lanes averaged 35 to 50 Mbit/s, a third of the spare.

The limit was the index nodes' CPU: home's region, which has no link, took as long. A node of 6 cores used 1.2 to 1.5 before the
rebuild and 4.8 during it, with 0.2 to 0.7 idle. Only 1.0 to 1.6 were at low priority, so normal-priority work grew by over
2 cores. I did not profile it. The candidate is the live stream of the new generation: a shard that is being backfilled has no
memory segment, so its records go through `IndexWriter.updateDocument`, whose caller also flushes.

Those steps now run at low priority while the shard keeps up (`StepExecutor`). That should shorten the lag, frees no CPU, and
has not been measured. To use the link, the work must shrink. The new generation could skip live records in hash ranges that it
has yet to request, since their chunks will contain them; that halves its live work on average. It changes the modelled rules for
resuming after a crash, so it needs the model first.

## When the writes exceed the link

Two failures had one cause. With 4,000 writes/s on a link limited to 1 Mbit/s, a region became unreachable, and stayed so for over 30 s after
the limit was lifted. And after a paused gateway had resumed, lag reached 3.9 s ([fault-campaign.md](fault-campaign.md)).

`SendPacer` never went below 1.3 times the *log's* rate, and allowed 12 MB in flight until it had measured the link. When the log was faster than
the link, statuses were delayed or dropped, the relay changed its parent, and the new subscription sent the same records again, as fast.
We had blamed flow control for admitting the burst. It did bound the backlog, but the link's goodput collapsed under it.

| change | reason |
| --- | --- |
| The floor is 1.4 times what the link *delivered* without a backlog, and ends when the link blocks | It still protects the stream from a queue that other traffic causes. |
| Sending stops while a frame is 0.5 s overdue | A window in bytes is wrong by as much as the rate is. |
| A subscriber that is over 4 s behind gets a probe of 64 KiB first, and no padding | Every retry began with a burst of a minute of such a link. The probe costs a replay one round trip. |
| A relay opens no subscription while the source's statuses are over 250 ms late | The other changes sufficed in the simulation, but not on real processes. `ss` showed all three log nodes sending to the region at once. |
| Growth fades as the queue approaches 10 ms; a new subscription starts from the log's *least* recent rate | Together they took the first burst below from 2.9 s to 1.3 s. |
| A round lasts for at least 64 KiB, whose transmission time adds to the target delay | On a busy machine, noise kept the rate at its minimum after the link was repaired. |
| Below 128 Mbit/s, growth accelerates to 50% per round | A repaired link is found in seconds. |

`CapacitySimulationTest`, 250 ms, 200 Mbit/s:

| case | before | after |
| --- | --- | --- |
| 72 Mbit/s and 6 s of held writes, a queue of 50 ms: maximum lag, dropped bytes | 5.8 s and growing, 279 MB | 1.5 s, 1.1 MB |
| 100 Mbit/s and 2 s of held writes | 5.8 s, 357 MB | 0.9 s, 0.1 MB |
| 10 Mbit/s of writes on 2 Mbit/s, a deep queue: the link's queue after 20 s | 79 s | under 5 s |

On real processes with 4,000 writes/s, one run each on a busy machine, records took 55% of a link of 2.5 Mbit/s before, falling to 20%, and 77% after. At 1 Mbit/s they
took none, and then 44%; statuses alone take a quarter of such a link. The region stayed reachable, and was catching up about 12 s after the limit ended.

With 72 Mbit/s and 2 s of held writes, the campaign's own figures, the old pacer stayed at 0.7 s. So the simulation shows the mechanism, and needs a
larger burst than the real link did. It has no congestion window, and no cold nodes.

The first probe counted retransmissions as sent bytes, and so never ended after a loss. `ChannelSimulationTest` found that.

**Not kept: a rate that stays near what the link has shown,** starting at 32 Mbit/s and growing by 25% per round. It is safer on a slow link with a
short queue, but a jump from idle to 70 Mbit/s then cost 949 ms of lag instead of 265. The pacer therefore still assumes 128 Mbit/s until the link queues.

## Lag that grew after a link had healed

In a fault campaign at 30,000 writes/s, a region was cut off from home for 10 s, and its lag peaked at 6.6 s about 10 s after the link had healed.
Its relay's log shows that the link's stage was behind: one new parent delivered 16,000 records/s for 4.6 s, and after 12 s with the next,
the relay still lacked 100,000 records. The pacer's rate was not recorded, so the cause is inferred from the code and a simulation.

The floor was set only in a round without a backlog. A new subscription starts with a backlog, so it had none, and one blocked round removed that
of an established one. Whatever TCP delivered in slow start, or while it repaired losses, then became the rate, and regrowth took about 4 s.
The simulated link has no congestion window, so no test had shown it.

**The floor is now the highest rate that the link has carried in the last 4 s,** and at most 1.4 times the log's. A round counts 1.4 times without a backlog
and 0.85 times with one, so a queue still drains. A subscriber that was recently current starts with the log's rate as its first sample.
The rule for blocked rounds is gone. A link that really is slow is protected during those 4 s by the stop for overdue frames.

`SharedLinkTest`'s link, with 82 Mbit/s, a backfill, and 10% of messages reordered and duplicated. The parent is killed, and a lower capacity represents TCP:

| reduced throughput | maximum lag, before | after | lag under 350 ms again, before | after |
| --- | --- | --- | --- | --- |
| 30 Mbit/s for 1 s | 2.5 s | 1.0 s | 7 s later | 1 s |
| 40 Mbit/s for 2 s | 3.6 s | 1.5 s | over 7 s | 3 s |
| 30 Mbit/s for 2 s, from 1 s after the kill | 2.5 s | 1.6 s | 6 s | 3 s |

On `CapacitySimulationTest`'s link of 2 Mbit/s, the goodput is unchanged, and the peak lag after the repair rose from 18.2 to 18.7 s.

## Known limits
- If a link with a short queue falls below the write rate, losses delay the statuses, and the relay tries each log node in turn. In the simulation,
  which has no congestion window, 82 Mbit/s on a link of 60 then delivered almost nothing for 8 s, and the rate needed 5 s to recover afterwards.
- On a link under 128 Mbit/s with a short queue, the first large burst of writes overflows the queue.
- With the live stream above half of a link that is shared per host, finding the capacity can cost it two round trips.
- The bulk lane takes about 15 s to fill a 200 Mbit/s link. A sender that is short of CPU looks like a queue, and slows it.
- Without pacing, a link with a short queue collapses. `backfill.adaptive: false` needs a `backfill.max_rate`.
- The running minimum spans 15 to 30 s. If a route becomes longer, backfills get only their tenth for that time.
- Requests that are queued at the relay are still sent after their backfill was aborted, for at most 20 s.
- Below about 5 Mbit/s one chunk occupies the link for over 250 ms; I did not measure such links.
