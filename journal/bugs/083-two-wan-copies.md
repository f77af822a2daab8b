# 83. Two relays pull the WAN copy after the leader's death

**Found by** fault run 11, after 2 of 14 faults of the leader. The cause was unknown.

**How it showed.** With a burst in the link's queue and the second relay pulling, two relays subscribed after one of six kills of the
leader, and the copy moved to the first relay after another.

**Cause.** The first voting relay could conclude that nobody pulled the copy, while the relay that did had not given it up.
- A relay opens no subscription on a congested link. While it waited, it reported that it did not pull.
- When all relays regained their sources at once, each waited only for the voters before it. The first waited for none. This
  happened after a healed cut too.

**Fix.** A relay reports that it pulls as long as it *selects* a source outside its peers. One that regains its sources waits 0.3 s
for the status of any peer.

**Tests.** `SlowLinkTest.keepsOneWanCopyWhenItsLogNodeDiesBehindAQueue` and `keepsOneWanCopyWhenTheLinkHeals`.
`region_two_wan_copies_after_leader_death.py` is a race: its six rounds passed once. A kill on an idle link, and six of eight
combinations of burst and delay in the simulation, did not show the bug.

**Cost.** A takeover by a relay that has just regained its sources can be 0.3 s later.

## Run 12's lag of 3.7 to 4.0 s
Two of its three cases were in the burst after 12.6 s without writes, which began with a pause of the leader. That is the trigger of the pacer's defect in [82](082-burst-after-gateway-pause.md), and a new leader
is that of [78](078-flow-control-turned-off.md). Both were in that run's code.

[wan-link.py](../lag-after-faults/wan-link.py) repeats the burst on the kernel's TCP, at the run's rates and without flow control. We used `OUTAGE_SECONDS` of 12.5 and 12.7, `20:jitter=60 38:end`, an MTU of 9,000, and two runs at a time on five cores.

| pacer | maximum lag after the outage |
| --- | --- |
| Run 12's | 8.1 and 10.8 s, still growing |
| Fixed | 4.1 and 3.3 s, and then falling |

The burst of 1.9 times the write rate for 6 s is assumed; flow control would end it at a backlog of about 1.5 s. So the defect suffices to explain those two cases, although no record proves that it did.
Of the third, the journal has neither the time nor the fault, so it cannot be diagnosed.

## The stream's timeouts, added up
The round trip is 250 ms. A parent is selected every 50 ms, and a status is up to 100 ms old. `FailoverTest` measures the time
from a commit until two relays and a shard have it, with 10% reordering and duplication, and without the transport's heartbeats.

| fault | main terms, ms | measured maximum |
| --- | --- | --- |
| A shard's relay pauses, or the WAN relay pauses or is cut off | `SOURCE_TIMEOUT` 350, subscription 250, one way 125 | 700 |
| The log node pauses, or any link to home is cut | `WAN_SOURCE_TIMEOUT` 600, subscription 250, one way 125 | 920 |
| The WAN relay reaches only a minority | status 125, `MAX_UPSTREAM_LAG` 600, two local statuses 200, subscription 250 | 1,140 |
| The region reaches only a minority | the other region's failover, its status 250, `MAX_SOURCE_LAG` 400, subscription 250 | 1,680 |
| A cut from home while the stream is congested | `STREAMING_SOURCE_TIMEOUT` 1,200, subscription 250, the queue and one way 325 | 1,730 |

That leaves at least 1.2 s of the 3 s for the tick, sending the backlog, indexing and the read point. The test's log is small, so it
includes none of those. A write that is saved just before the leader fails also waits for the election.
