# 303. One slow log node or relay let a region's lag grow without bound

**Found by** the simulation, once it had slow CPUs and networks.

**How it showed.** After 15 s beside one slow source, the stream was 7 to 15 s behind (P1), although two healthy nodes of the same role were idle. No answer was wrong.

**Cause.** A subscriber left only a source that was silent or whose log was behind. A slow source is ahead of its subscribers. The peers of a slow WAN relay also counted as behind it, and so could not take over.

**Options and wrong guesses** are in [standby-parent.md](../standby-parent.md).

**Fix.** Peers report a late or lagging node, and subscribers leave one that a majority reports. Inside a region, a slow stream is evidence too.

**Test.** `SlowNodeTest`.

**Cost.** The log nodes poll each other every 100 ms. A log node that stalls for 0.3 s now loses its streams, and one round trip of records crosses the WAN twice.

**What remains.** A report needs both peers, so a slow node beside a dead one keeps its relays.

**Expected failure.** `SlowNodeTest.boundsTheLagBesideASlowLogNodeAndADeadOne` shows the remainder.
