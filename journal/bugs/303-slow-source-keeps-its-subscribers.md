# 303. One slow log node or relay let a region's lag grow without bound

**Found by** the simulation, once it had slow CPUs and networks.

**How it showed.** After 15 s beside one slow source, the stream was 7 to 15 s behind (P1), although two healthy nodes of the same role were idle. No answer was wrong.

**Cause.** A subscriber left only a source that was silent or whose log was behind. A slow source is ahead of its subscribers. The peers of a slow WAN relay also counted as behind it, and so could not take over.

**Options and wrong guesses** are in [standby-parent.md](../standby-parent.md).

**Fix.** Peers report a late or lagging node, and subscribers leave one that a majority reports. Inside a region, a slow stream is evidence too.

**Test.** `SlowNodeTest`.

**Cost.** The log nodes poll each other every 100 ms. A log node that stalls for 0.3 s now loses its streams, and one round trip of records crosses the WAN twice.

## Beside a dead node

A report needed both peers, so a slow node beside a dead one kept its subscribers. Of twelve such cases in the simulation, three exceeded 3 s.

**Fix** (`ParentSelector`). If the live log nodes are too few for a majority, a relay's own comparison of their statuses counts as one report. Both cross the same link, so a full link favors neither. A relay with one live peer avoids that peer
on its own report, and yields the WAN copy to a report that it does not return.

| dead | slow | maximum lag in 15 s, before | after |
| --- | --- | --- | --- |
| A log node | The parent waits up to 0.6 s for a CPU | 13.9 s | 0.8 s |
| A relay | The WAN relay has 0.5 s of network delay | 11.3 s | 2.2 s |
| A relay | The WAN relay sends half of the log's rate | 9.6 s | 1.3 s |

**Test.** `SlowNodeTest.boundsTheLagBesideASlowNodeAndADeadOne`. There is no run on real processes.

**Cost.** Two relays that report each other each pull a WAN copy meanwhile. In the test's six cases, the last 7 s had one copy. The read point needs both live relays, so no choice of a parent helps if one cannot receive or store the log's rate.
