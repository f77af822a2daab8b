# Measuring lag without flattering it

2027-01-06. **Decision:** the load is an open loop, times start at the schedule, and probes run inside each region on an estimated
common clock.

## The problem

The headline figure is lag at p99.9 and at the maximum, for every write, in five regions. Three things can falsify it:

1. A closed-loop generator stops sending while the system stalls, so the worst moments get the fewest samples.
2. A generator at home that polls a region 250 ms away sees each watermark 125 ms late. That is half of the p50 target.
3. The generator's own stalls can be mistaken for the system's, or can hide them.

## Decisions

**Times start at the schedule and end at receipt.** A request carries its scheduled time, and a late generator sends
the overdue requests at once. A write's lag ends when a probe's response has been read, not when the probe was sent or
the region produced it. Every delay in the generator therefore raises a figure. Probes have their own I/O thread.

**Lag is computed after the run.** Writers keep (seq_no, scheduled time) and probes keep (time, watermark); a binary
search joins them. Matching during the run would have to handle a probe that covers a write before its acknowledgement
arrives, and would put a stream of observations on the WAN that is being measured.

**Probes run inside each region, on an estimated common clock.** The options, of which only the last was built:

| option | error | verdict |
| --- | --- | --- |
| Probe from home | + half the round trip, and its queueing | Cannot probe a region that is cut off |
| The same, less half the round trip | Unknown under queueing | A correction that can improve a figure |
| Wall clocks | Whatever NTP leaves; unbounded in the clock-skew tests | No bound can be stated |
| Monotonic clocks with an estimated offset | Half the asymmetry of the fastest of 16 round trips | Chosen |

The offset is estimated before and after the run and interpolated, because 50 ppm of drift is 30 ms in ten minutes. No
protocol can measure the asymmetry, so the report gives the worst case as `clock_error_bound_ms`. The `lag_bound` check
allows for that worst case and so cannot fail because of the clock; it is sharpest in a single process, where the error
is zero. The offset has not been measured against a reference clock across a real WAN.

**One structure for all results.** Each series keeps one histogram per second. Merging processes, the CSV file, the
warm-up and "during the rebuild" are all sums over it. Two significant digits keep it small, and err upward.

**Exact state without stored sources.** A listing is a function of (seed, id, revision). The history is a linked list
per listing in primitive arrays. The hottest listing has hundreds of writes a second, several in flight at once, so the
order of sending is not the order of saving: the state at a watermark is found by seq_no, and a check waits until every
write sent before the response has an outcome. Treating those as unknown would have been simpler, and would have
accepted a response that is ahead of its watermark.

## What the generator costs

One run against a Netty server that returns canned responses (24 KB per search) and stores nothing, on a 32-core
machine at a load average near 100, with `-Xmx4g -XX:ActiveProcessorCount=8`: 20 million listings, 30,000 writes/s, 4,500
searches/s and five probes.

| | result |
| --- | --- |
| Load | 171,000 listings/s |
| CPU during traffic | 1.9 cores |
| Generator delay of writes, p50 / p99 / maximum | 0.3 / 6.6 / 20 ms |
| Lag reported for a server whose true lag is zero, p50 / p99.9 / maximum | 7.4 / 21 / 29 ms |

The last row is the floor that the method adds to every lag figure. Half of the polling interval accounts for 5 ms.

## A mistake

The first client kept at most 512 connections to a gateway. In a run with a leader kill on an overloaded machine,
acknowledgements took seconds and the writes' generator delay reached 4.3 s: the pool had turned the open loop into a
closed one. The lag figures still included the wait, but the cluster had not seen the full queue. The limit is now 2,048,
and generator delay is the figure that shows when it is reached.

## Choices that the workload's definition left open

- Words are matched on the title only. Matching descriptions too would make postings about twelve times longer.
- Each query class has its own part of the pool. In one Zipf(1.0) pool of a million the first rank alone is 7% of the
  draws, so the class mix would have depended on the seed.
- Deletes choose uniformly. By Zipf rank they would replace the hottest listing about a hundred times a second.
- A run with `--skip-load` gets a random traffic seed; otherwise its "never repeating" searches would repeat the last run's.

## Checking the checks

`BenchmarkTest` runs the benchmark against a small in-memory server with one of 13 planted defects, and requires the
matching check to fail. The same documents and requests ran against OpenSearch 3.5 (30,000 listings, 500 writes/s) with
no violation of the checks that apply to it.
