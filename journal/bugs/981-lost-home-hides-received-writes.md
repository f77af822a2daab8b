# 981. A region that loses home hides writes that it has received

**Found by** an independent model tester, on real processes.

**How it showed.** A region that loses home hides writes that it has received.

**Cause,** by reading. Read points are only ticks.

**Open.** Two designs were examined by reading, and neither was built.

| design | what it needs or costs |
| --- | --- |
| After a second without records, each relay and replica treats the end of its log as a tick | Such a point is no record of the log. A replica that replays after a power loss passes it without opening a reader, and a restarted relay has not synced it, so I5 needs a stored list of these points. Commits, retained readers and the simulation's checkers also assume a tick of the committed history. |
| Home ends every batch with a tick | Replicas already skip ticks when they are behind, but would otherwise open a reader for each batch instead of each 100 ms. |

The writes that are still on the link when home fails stay invisible in either design.

**Test.** `readpoint_lost_home_hides_received_writes`, which is expected to fail.

**A third design,** also only by reading. Home ends every batch with a minor tick, which repeats the last tick's number, and a replica opens one only after a second of silence, or if it is the point. Every point is then a record of the log, so I5 holds,
and no further reader is opened under load. It needs a new record format under a cluster version, takes one position per batch, and sends every idle shard a frame for each batch unless the relays hold those back. It is the one to try next.
