# Flow control

2027-01-08. **Decision:** a window on each region's backlog, in five named states. Writers follow any connected region that is faster than
`write.min_rate`, and are not slowed for an outage. The sections are the design's history. Bugs [75](bugs/075-slow-second-copy.md), [78](bugs/078-flow-control-turned-off.md),
[82](bugs/082-burst-after-gateway-pause.md) and [84](bugs/084-slow-region-holds-nobody-back.md) continue it, and reverse the last section's trade.

## The problem

Home can save several times the writes that a small region can index. Without a limit, a bulk load turns the difference
into lag. Yet a region that is cut off or catching up must not slow anyone, and a steady load that the regions can take
must never wait, because acknowledgement latency counts.

## Options

Compared in the seeded simulation of `FlowControlTest`: the real sequencer, one region 250 ms away that applies 1,500
writes/s, and an offered 10,000 writes/s for 20 s. Rates are a tenth of production's, `write.min_rate` included.

| controller | maximum lag in the region |
| --- | --- |
| None | 17.0 s and growing |
| Reactive: no limit until a report shows a queue, then the measured drain rate | 4.5 s |
| **Window: always limited to what the region has shown that it can take** | 0.8 s |

The reactive controller is the obvious reading of "slow down when the backlog grows", and it fails at the start. The
first report of a queue arrives about 0.7 s after the load begins, and at 6.7 times the capacity that is already 4.5 s
of backlog. No faster reaction removes the round trip. The rate has to be bounded before there is any sign of trouble, as
in TCP's slow start.

So each region has a capacity estimate `C` and a window of `C × (link delay + tick interval + 0.6 s)`. The limit is `C`
plus the unused part of the window per 0.5 s, which is about `2.2 × C` when the region keeps up. `C` rises to any drain
rate that the region shows, follows the drain rate down only while there is a standing queue, and otherwise decays over
90 s. The cost is a ramp of a few seconds when a cold cluster is hit with its peak load at once.

With four closed-loop bulk loaders for 30 s, in the same simulation:

| capacity, round trip | saved writes/s | maximum lag | after the capacity drops by 40% |
| --- | --- | --- | --- |
| 400, 250 ms | 393 | 1.1 s | 1.6 s |
| 1,500, 20 ms | 1,506 | 0.7 s | 1.3 s |
| 1,500, 250 ms | 1,493 | 0.8 s | 1.6 s |
| 3,000, 500 ms | 2,880 | 1.0 s | 1.9 s |

On real processes (two regions 250 ms apart, one run on an overloaded machine), an unthrottled
load held `lag_ms` between 0.4 and 1.8 s while the rate followed the index nodes from 2,000 to 10,700 writes/s. Its first
seconds did not: the freshly started index nodes showed no progress for 4.5 s, and lag reached 5.5 s with home already
at `write.min_rate`. No admission rule helps against a stall.

## Details that follow from the rules

- **The limit is computed when a report arrives, and expires.** Computed continuously from the send side, the window
  would close 0.6 s after a link is cut, and a silent region would slow writes.
- **The link's delay is measured**, as the minimum age of the newest record that a relay reports. It is a full round trip,
  and needs no clock in the region.
- **Each shard's most advanced replica counts**, since the read point follows that one. With the slowest, one paused
  node would throttle all writes. A slower second copy has a limit of its own; see [failover.md](failover.md).
- **Every log node keeps the timeline of applied positions**, so a new leader starts from the recent write rate and does
  not ramp up from the minimum.
- **A record costs one write per KiB.** `write.min_rate` in plain writes would admit 2 GB/s of maximum-size documents.

## The queue

Requests take turns, and at first only a 10 s timeout and a byte limit bounded the queue. The comparison above showed the
flaw: under sustained open-loop overload every request was admitted, waited out most of the timeout, and a single write
waited a whole round. A request is now refused on arrival if its first turn is more than a quarter of the timeout away at
the current limit. A few large bulks still get no 429, because a round of theirs is short. That alone left the worst latency at 10 s: a turn
ended where its slice was full, so a small request could be cut several times and wait a round each time. Turns are now
whole.

## The target delay on separate machines

The figures above use a target queueing delay of 0.6 s. On separate machines at a steady 30,000 writes/s, the host of the
farthest region's WAN relay lost half its CPU to other tenants, and that region's lag rose to 1.9 s. Home throttled, the
capacity estimate followed the throttled drain rate down, and writes in *every* region then waited 2 s in the queue,
with 429s. Throttling does not remove lag from an open-loop writer; it moves it in front of the log and shares it out. The
target is now 1 s, and a queue counts as standing from 0.7 s, which leaves a bulk load within the 3 s promise and lets a
shorter disturbance pass.

The next run refused writes with "flow control admits 5132 writes per second" in a second in which 29,420 were saved. The
limit swings with each report, and the refusal divided the queue by its lowest value. It now uses the higher of the limit
and its two-second average.

## Throttling for copies that would have caught up

The [fault campaign](fault-campaign.md) saved 18,900 of 30,000 writes/s. Its time series has outages of the log, with no writes, and
long stretches at 1,000 to 9,000. The limits were not recorded, so the cause is inferred from the code. A recovering region
was limited after 3 s without gaining, and a second copy after 5 s. A restarted JVM always meets that test, and the limit,
80% of its cold replay rate, then held until it had caught up. With a fault every 8 s, one of them nearly always applied.

`CatchUpLimit` now serves both. It compares two windows of 6 s, and limits only what is still falling back *and* no longer
getting faster. It ends once the copy is faster than the original write rate. It takes 65%, not 80%, to make up for the later
start; the region has to apply the same writes either way. In `FlowControlTest`, a region that restarts at a fifth of the write
rate and needs 12 s to reach it now delays no write.

A second copy counts from 60 s behind, not 10. The 3 s promise does not depend on it while its sibling is current. The limit
remains because the relays keep the log for it. The cost is that a failover to a slow copy can find it up to two minutes behind.

The target queueing delay is 1.2 s, up from 1. At 1.4 s, a 40% loss of capacity at a 500 ms round trip gave 3,242 ms of lag.
The campaign has not been repeated.

## The 403,000 refusals were not flow control

The five-region campaign counted 403,218 writes with status 429, and we blamed flow control. The time series says otherwise. Seconds
312 to 321 and 377 to 385 have 413,000 failures, and each other leader fault has about 5,000. In those two periods there was no leader:
in the first, `leading term 9` was logged 7 s after the old leader was paused. The gateways held writes for 2.5 s and then refused
the rest, presumably at their request budget; the reasons were not recorded.

Flow control did delay writes. After a relay's fault held one region's stream for 2 to 3 s (seconds 190 and 250), the median
acknowledgement took 0.5 to 1.4 s for 2 to 6 s. A stall looked like a capacity of zero: the estimate followed the drain rate down, and
the window closed. The same rule held all writers at `write.min_rate` for as long as a region's disks were full.

Slower writes do not end a stall, so a region that was keeping up and then stops keeps its estimate, and 1.25 times the previous
rate is admitted. After 10 s it counts as recovering. While it drains, the limit is at least 70% of its drain rate. In
`FlowControlTest`, at a steady 3,000 writes/s into a region that can apply 6,000:

| stall | maximum acknowledgement, before | refused | after | refused |
| --- | --- | --- | --- | --- |
| 2 s | 1,277 ms | 0 | 16 ms | 0 |
| 3 s | 2,318 ms | 330 | 16 ms | 0 |
| 6 s | 5,201 ms | 9,420 | 16 ms | 0 |
| 30 s | 13,580 ms | 82,530 | 16 ms | 0 |

The cost is that a bulk load which meets a stall of over 10 s runs unthrottled until `CatchUpLimit` starts, and that the
slowest region of the bulk test (400 writes/s, a step every 0.5 s) peaks at 2.2 s of lag instead of 1.6 s. The other three are unchanged.

- **The first version took every gap of 0.6 s for a stall.** An overloaded replica advances in large steps, and with steps of 1.4 s a
  bulk load reached 4.8 s of lag. A gap now counts only after 2 s without a standing queue, which gives 1.9 s (1.8 s before).
- **Restoring half of the recent peak capacity after a slowdown gained nothing,** and was removed. With or without it, writes were prompt
  again 2 s after a region had run at a tenth of the write rate for 7 s. The simulation did not reproduce the 10 s that the first campaign
  took to recover from a stall; that region was also short of CPU.

**A slow second copy may still fall about two minutes behind.** A copy that cannot sustain the write rate is of no use for the 3 s
promise at any threshold, and a lower one would throttle every region for each cold restart. What was wrong was counting the *slowest* copy: with 15
copies of each shard, any one of a hundred could throttle all writers. Only the second most advanced copy of a shard counts now. The relays still
keep the log for a slower one.

## Five states in place of the rules

Each section above added a rule, and the state was inferred from six timestamps. In `FlowControlTest` the rules contradicted each other:
a stall of over 10 s dropped the limit on an overload, and a region that became very slow held every writer to `write.min_rate`.

What was missing was one distinction. A backlog means either that the load has risen, which a limit cures, or that the region has become slower,
which it does not. The *baseline*, the rate at which the region was last current for 6 s, tells them apart. A stall and a severe slowdown are then
one state, with no timeout. Its limit grows quadratically, so that a short stall admits almost nothing extra and a long one does not hold
back the morning's traffic. A fixed timeout would only have moved the discontinuity.

| case | before | after |
| --- | --- | --- |
| 9,000 offered and 1,500 applied; lag as long after a stall as it lasted, for 9, 12 and 25 s | 1.3, 12.5 and 36.4 s | 1.3, 1.4 and 1.4 s |
| 3,000 steady; the region applies 30, 100 or 1,000 for 15 s: refused writes | 31,860, 28,140 and 26,310 | 0, with acknowledgements within 26 ms |
| The same: maximum lag | 15.0, 14.6 and **4.3 s** | 15.0, 14.6 and **10.1 s** |
| 3,000 steady; the region applies 2,100: maximum lag | 1.9 s | 2.1 s |
| Four bulk loads, then 40% less capacity: maximum lag | 2.4 to 2.9 s | 2.6 to 2.8 s |
| A bulk load under `edge_ngram`: maximum lag | 5.0 s | 1.5 s |
| Three times what a relay's disk takes, for 8 s (`CapacitySimulationTest`) | 6.7 s and growing | 2.4 s |

The bold cells are the price: a region at a third of its speed now falls further behind, and the other regions' writers notice nothing.
The last row was found by giving the simulation capacity. The read point waits for the relays' sync, which no report contained.
Reporting it gave 2.8 to 3.5 s, because each sync took the whole backlog, and the register then waited for the next one. A sync now takes a quarter of a large backlog.

| | before | after |
| --- | --- | --- |
| Controllers per region | The window, the stall rule, and two `CatchUpLimit`s | One state machine |
| Their constants | 20: 13 in `RegionRateLimit` and 7 in `CatchUpLimit` | 11 |
| Removed | | The estimate of the link's delay, since the promise includes the link; three stall times; three ages of recovery; the second copy's two |

**The second copy's limit is gone.** It began at 60 s of lag, so it never kept a copy fit to take over. At 3 s it would let any cold or slow
node throttle all regions. Health reports the condition instead.

**The cost.** Indexing 1 kB of English in a `LuceneWriter`, flushes included, took these µs of CPU time in three rounds on a busy machine:

| `standard` | `english` | a custom chain | `edge_ngram` 1 to 3 | `edge_ngram` 1 to 20 |
| --- | --- | --- | --- | --- |
| 53, 53, 48 | 81, 56, 53 | 81, 68, 79 | 169, 136, 172 | 283, 250, 259 |

So text counts once for each token that a word of six letters can become. The cost need not be exact, because capacity is measured in the same
unit. It matters at the start of a load, and for `write.min_rate`. Only a mapping with a weight over 2 parses a source again for it.
On real processes, one bulk of 80,000 such documents under `edge_ngram` 1 to 20 was saved whole in 20 and 22 s. Writes to another index lagged by at most 2.1 and 2.4 s.
