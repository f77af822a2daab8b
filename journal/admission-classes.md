# Admission classes

2027-01-09. **Decision:** a gateway marks the writers that keep the leader's queue full. The leader serves them from a second queue, at the rate that other
writes and searches leave. [The docs](internals/flow-control.md) have the rules, and bug [301](bugs/301-batch-job-delays-sales.md) the problem.

## Who is low

| criterion | verdict, by reasoning |
| --- | --- |
| The size of a bulk | A job can send bulks of 100, as the standard workload does. Size only selects a flow's first state. |
| How busy a connection is | A paced client's pool can reuse its newest connection at once, and a proxy mixes clients. |
| The API key or the address | A job can have many, or share one with the feed. |
| **The request's shape, and whether its pending writes stay constant while they queue** | Chosen. A paced writer's backlog grows or drains. |

The gateway decides, because it keeps a flow's history through a change of leader, and needs the class for its own bounds. Release 0.3.0 ignores the new properties.

## Each change

`BatchJobSimulationTest`: a region that applies 2,000 writes/s, where an idle delete's lag has a p99 of 360 ms. Each cell has that p99 from the job's seventh second on, and the job's writes/s.

| design | 24 writers × 200 | 128 × 25 | 2 × 1,000 |
| --- | --- | --- | --- |
| One class | 3,120 ms; 1,860 | 3,710; 1,915 | 2,070; 1,900 |
| Two queues, and a low rate that rises and falls exponentially | 790; **336** | 1,010; 1,280 | 740; 1,600 |
| A low request is refused if it would wait a third of its `timeout` | 760; 1,360 | 730; 1,390 | 740; 1,600 |
| The rate is 88% of the measured drain rate, and rises slowly; half the allowance; a stricter test of constancy | 360; **1,060** | 510; 1,787 | 510; 1,800 |
| A brief first queue measures nothing, and large bulks start without allowance | 500; 1,780 | 500; 1,745 | 510; 1,700 |

In the job's first 6 s the p99 is still 1,210, 2,310 and 1,080 ms; it was 3,260, 3,280 and 2,010.

## What failed

- **No early refusal.** Round-robin let nearly every bulk reach its timeout.
- **A rate that only probes** swung between 60 and 140% of the capacity, because its feedback takes 0.6 s.
- **"Constant" as within 20% for a second** took a paced writer for a job where its backlog peaked on a cold cluster.
- **The small backlog target without other traffic.** A load of 200,000 listings took 91 s in place of 29, on a busier machine. With the target limited to 15 s after a normal write or a delayed
  search, 100,000 took 12.4 s, and 13.0 s on 0.3.0.
- **A minimum allowance for every flow.** A job's own occasional normal request counted as other traffic. Alone, it reached 2,168 and 2,178 writes/s.

## On real processes

One region with separate roles, and two index nodes pinned to one core each. Everything else shared three or four cores of a heavily loaded machine.

    tidemark bench --dir DIR --workload marketplace --write-rate 500 --search-rate 250 --batch-writers 128 --allow-failures --max-lag 60s

These are single runs of 10 to 20 s, not three alternating pairs, and their index sizes differ. Parentheses have the value without the job.

| version, listings | delete lag p99, ms | search p99, ms | refused searches | the job's writes/s | the job alone |
| --- | --- | --- | --- | --- | --- |
| Before, 200,000 | 6,062 (220) | 3,097 (48) | 1,664 | 4,016 | 5,300 |
| 0.3.0, 100,000 | 4,981 (182) | 2,802 (37) | 1,274 | 3,920 | |
| The second design above, 200,000 | 307 (207) | 62 (51) | 0 | 1,704 | 2,787 |
| The final design, 50,000 | 432 | 79 | 0 | 1,708 | 4,667 |

## What remains

- **T28 is missed.** The final run was over its limits for lag and search latency, judged by the idle values of the other runs. The job kept 37% of its rate, not 70%. The cause was not isolated. Probably a short queue of records during a throttle for searches
  lowers the measured capacity, which then rises slowly. The search signal's own gain was not measured.
- A job in small requests is normal for its first seconds, and a feed of the same shape shares its class.
- A writer that never has to queue is never low, whatever it costs searches.
- A paced writer can be low for a while on a gateway that has never seen it run without queueing.
- The five states of the overall limit are unchanged. The low limit adds none.

## Overloads, and brief queues

Bug [410](bugs/410-new-paced-feed-is-throttled.md) lists the later changes: a queue per flow, quick refusals, a quarter of a write per attribute update, and a capacity that only a lasting queue measures.
They were measured together, in one run each, with all roles of one region on eight cores. The load started on cold nodes, and was measured from its 50th to its 75th second.

| 10,000 standard writes/s and 30,000 increments/s offered | before, 500,000 listings | after, 300,000 |
| --- | --- | --- |
| Saved standard writes/s | 1,318 | 9,837 |
| Refused standard writes | 213,753 | 0 |
| Their acknowledgement, p99, ms | 15,073 | 205 |
| Saved increments/s | 1,652 | 25,863, and all from the 65th second on |
| Their acknowledgement, p99, ms | 15,729 | 414 |

`BatchJobSimulationTest` now gives 440, 440 and 450 ms beside 1,660, 1,572 and 1,500 writes/s: 60 ms less lag, for a tenth of the job's rate.

**T28 is still missed.** On 150,000 listings, with the index node pinned to two cores after its start, and 1,000 searches/s:

| | without the job | with it | the job alone |
| --- | --- | --- | --- |
| Delete lag, p99, ms | 136 | 342 | |
| Search, p99, ms | 36 | 204 | |
| The job's writes/s | | 2,685 | 7,260 |

No search was refused there; a run without pinning and with 1 GB heaps refused 401. A trace of the controller showed two causes:

- **Searches queue in bursts of up to 3 s,** although the node is under half busy. Each cuts the job's rate by up to 70%, and the bursts continue at the minimum rate. Their source was not identified.
- **A replica's report is up to 0.1 s old, and its phase drifts slowly.** For seconds that looks like a queue of 30 ms, and once it lowered the capacity from 6,000 to 2,000.

| tried against the second, in simulation | result |
| --- | --- |
| Relays send the age of the replicas' reports, and the leader subtracts it | Delete lag of 660 to 1,260 ms |
| An excess under 50 ms lowers the capacity by only 2.5% a second | 450 ms beside 1,587 to 1,660 writes/s, but an overloaded flow waited for 1.1 s, over its test's limit |

## The controller on other seeds

2027-01-10. `BatchJobSimulationTest` runs one seed, and two unrelated changes each made it fail. On eight seeds and its three jobs, the controller met all of the test's limits in only 8 of 24 runs. A trace showed two causes.

- **The probe overshoots.** The capacity keeps growing during the 0.7 s for which a queue must last before it is measured.
- **Reports alias with ticks.** The backlog's age includes the wait for a tick, 0 to 100 ms, and the phase between ticks and reports can stand for many seconds. The controller takes 20 to 50 ms of that for a queue, and the drain rate, which is only its own rate, for the capacity. The job then falls to a quarter of the capacity or less. The age should count from the first tick that a region lacks.

| variant | runs within all limits | over the lag limit | under the rate limit |
| --- | --- | --- | --- |
| Before | 8 | 12 | 7 |
| No growth during a queue | 15 | 4 | 7 |
| And a queue counts only from 50 ms over its target | 3 | 21 | 0 |
| And any shorter one restarts the probe | 5 | 19 | 1 |

**None is adopted.** The second variant is better here, but a paced feed then stays throttled after an overload in `FlowControlTest`. The controller is unchanged, and the test still passes only by its seed.
