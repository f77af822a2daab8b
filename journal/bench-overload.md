# `bench` hid overload

**Problem.** A full-size run reported search latencies of 27 s with no failure, while an independent generator showed that an overloaded gateway answers nothing in time.
`bench` queued 50,000 requests per pool and opened 25 connections a second, so the backlog stayed in the generator, and the gateway never met it. Its `per s` counted
each answer under its scheduled second, and so equalled the offered rate.

**Decision.** Every report has goodput by search class. Two options remove the queue; [the method](internals/benchmark.md#overload) defines them.

## Measurement

A cluster of 0.5.0 with separate roles on four cores, 5,000 listings, and no TLS. One gateway had one core for a quarter of the time, and a heap of 768 MB. It got
400 searches/s for 10 s, 4,000 for 12 s, and 600 for 14 s. One run each, in the order of the rows; the gateway's capacity was still rising with its compilation.

| answered within 1 s, per second | at 400/s | at 4,000/s | at 600/s afterwards | failures |
| --- | --- | --- | --- | --- |
| `--send-timeout 100ms --max-connections 256` | 398 | 2,696 | 598 | 16,734 unsent |
| `--reconnect` | 404 | **0** | **0** | 56,217, after 168,651 retries |
| The defaults | 399 | 51 | 491 | **None**, and the latency row says 3,999 per second |

So the first mode measures the capacity, the second shows the collapse and that it outlasts its cause, and the defaults now at least show the backlog. The generator averaged 1.1 of its two cores in the
second run, one of which it shared with the other nodes. With 500 writes/s beside such a collapse, 3,831 writes had an unknown outcome, and the checks reported no violation.

## Options that lost

| option | why not |
| --- | --- |
| A send timeout by default | The writes scheduled during a leader's election would go unsent, and be missing from the lag. That flatters a failover, and breaks the comparison with earlier figures. |
| Retrying a write after a timeout, as many real clients do | It may be saved twice, and the exact check of versions would have to go. |
| A counter of offered searches per class | It costs a lock per search. The answers and the failures add up to it. |
| One figure, weighted by CPU time | The cost of a class depends on the data and the release. The report gives each class, and the lowest share. |
