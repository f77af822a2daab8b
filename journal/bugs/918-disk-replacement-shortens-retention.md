# 918. Replacing the relays' disks one at a time expired cursors within retention

**Found by** an independent model tester of recorded histories, on real processes.

**How it showed.** After each of three relays had restarted with an empty disk, a cursor of one minute got 410.

**Cause.** An empty log started at its peer's replay floor, and nothing copied the earlier segments. A log node's channel had the same gap.

**Fix.** From cluster version 0.5, a voting relay or log node asks a peer for the start of the preceding segment, and creates it empty. `HoleRepair` fills it, and so on backwards (`RetainedLogCopy`).
Health is yellow while a relay or log node copies. A log stops copying once one of its own segments has expired. Without that rule, a relay fetched its expired segment again from a restarted peer.

The feed now answers 410 exactly if most voting relays have passed the position and lack it. Before, a lagging relay counted towards that majority, and a hung one turned 410 into 503 or 429.
Waiting for every relay, as the tester proposed, would hide an expiry for as long as one is dead.

At first a log node copied only inside its region, because the copy was not paced, so one that was alone there copied nothing. It now prefers its region, and otherwise grants its source 256 kB of credit per round trip.
That bounds the queue before the live records without a second rate controller. A restart during the copy fills the current segment at the full rate, like any hole.

**Cost.** Up to `channel.retention_bytes` over the region's network before green; its duration and its effect on lag were not measured. From another region, 10 GB take about an hour at 80 ms, by calculation. One new request, and three new status components.

**Tests.** `RetainedLogCopyTest`, `ReadinessMonitorTest` and `RelayLogReadTest`.
