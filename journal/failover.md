# The time that a failure costs

The target for any one killed or paused node or cut link: lag of at most 2 s, writes resume within 1.5 s, and no search
fails or takes over 250 ms.

## Measurements
One process per role on nine cores of an oversubscribed machine (load 100 on 32 cores), 400 writes/s, 100 searches/s, a
round trip of 80 ms. One fault each; the figures are maximums in ms. Without a fault, lag reached 0.5-1.0 s there.

| fault | write | search | lag | failed searches |
| --- | --- | --- | --- | --- |
| WAN relay killed | < 300 | 144 | 800 | 0 |
| WAN relay paused | < 300 | < 120 | 810 | 0 |
| Index node paused | < 300 | < 120 | < 700 | 0 |
| Index node killed | < 300 | < 120 | 740 | 0 |
| Leader paused | 1,294 | < 120 | 1,640 | 0 |
| Leader killed | 1,565 | 132 | 2,050 | 0 |

The killed leader misses both limits narrowly. The election took 1.07 s, and the first writes of the new leader the rest.
Writes in flight at the old leader get 503 with an unknown outcome.

A second run had three regions, 24 processes on the same cores, and `raft.election_timeout: 300ms`. It was saturated:
without a fault, lag reached 1.0-1.8 s and searches 100-540 ms, so it says nothing about searches.

| fault | election | write | lag |
| --- | --- | --- | --- |
| Link from home to the farthest region cut, twice | | < 200 | about 1,200 |
| Leader killed | 770 | 1,843 | 2,930 |
| Leader paused | | 1,671 | 2,560 |
| Leader killed | 460 | 721 | 1,280 |

The shorter timeout shortened the elections, but the rest varied by more than it gained, so the default stays. A follower
never runs the sequencer or the validation, so a new leader probably spends that time on cold code; this is untested.

The first attempt measured nothing useful. Seventeen cold JVMs saturated the cores with their optimizing compilers for
over a minute, so the runs above use only the first compiler tier. In that attempt a paused leader stopped writes for the
whole pause. That was two faults: the node killed 16 s earlier had not yet recovered its vote.

## A read that only a paused replica could answer
The audit saw 8 of about 200 reads wait 2.0 s and fail, while one node was paused. A busy replica skips ticks, so a
read's tick can exist only on the paused one. The other declined, the read waited 2 s for the paused node, and that was
also its whole budget for retries. Now a read starts again at a newer point as soon as the other replicas have declined.
While the slow node still counts as responsive this happens only once, or a heavy query would multiply.

## Cold index nodes
A new index node used to stall on class loading at its first refresh and its first search. It now indexes 600 documents
and runs 12 searches before it opens a replica, which took 1.7-2.5 s in the runs above. The temporary shard is on disk
rather than in memory, so that the compiler sees the same input classes as later. This moves class loading out of the
serving path; it is far too short to compile anything. With eight nodes on two cores it took 10-20 s, so the replicas wait
at most 3 s for it.

## A slower second copy
Flow control follows each shard's fastest copy, so a slower one could fall behind without bound. Following the slowest
would let one sick node throttle every region. The compromise: a copy that is 10 s behind and still falling back limits
writes to 80% of its own rate until it has caught up, unless it manages less than half of the write rate. In a model with
copies at 55-95% of the offered rate, the backlog stays under 25 s and writes average over 95% of the copy's rate. It has
not been run on real processes. The first version throttled just after a pause, because its sampling window still
contained the pause; a stall now restarts the window. It now starts much later; see [flow-control.md](flow-control.md).
