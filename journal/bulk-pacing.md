# Pacing backfills beside the live stream

## The problem
A rebuild from home moves every document over the link that carries the live stream. The link's capacity is unknown
and changes, and the two lanes may or may not share a queue. Unpaced, a backfill fills the queue and live lag rises by
seconds.

## The design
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

## Measurements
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

## Known limits
- The running minimum spans one to two minutes. If a route becomes longer, backfills get only their tenth for that time.
- Requests that are queued at the relay are still sent after their backfill was aborted, for at most 20 s.
- Below about 5 Mbit/s one chunk occupies the link for over 250 ms; I did not measure such links.
