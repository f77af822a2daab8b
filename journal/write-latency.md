# The latency of a write, and the leader's ceiling

## The problem

On separate machines, at 20 million listings (`97da364`), an acknowledgement took p50 26, p99 72 and p99.9 189 ms at 30,000
writes/s, against a goal of 50 ms at p99. The leader reached about 78,000 writes/s on 8 cores, against a goal of 100,000.

## Collector pauses were page faults

Index nodes paused for up to 370 ms. The flight recordings show where: a pause of 299 ms had 60 ms of user time and 920 ms
of system time, and one of 136 ms had 40 and 410. G1 shrank the heap after each marking, and the next mixed collection
copied into pages that it had just committed again. The launcher now touches the heap at the start and never shrinks it.
Touching 3 GB took 0.5 to 2.4 s.
