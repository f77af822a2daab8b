# Admission classes

2027-01-09. **Decision:** a gateway marks the writers that keep the leader's queue full. The leader serves them from a second queue, at the rate that other
writes and searches leave. [The docs](../docs/flow-control.md) have the rules, and bug [301](bugs/301-batch-job-delays-sales.md) the problem.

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
