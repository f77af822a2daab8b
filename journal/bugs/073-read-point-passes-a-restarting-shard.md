# 73. A restart during a catch-up, or one relay's partial view, leaves an index at 503

**Found by** three independent model testers, of histories, regions and partitions.

**How it showed.** A small index had finished its backfill, and a large one had not. A restart or a 2 s pause of the large one's nodes made the watermark jump to
the head, and that index answered 503 until its backfill ended. Separately, one relay that was cut from a shard's copies made 117 of 126 reads fail under a bulk load.

**Cause.** A shard without a report counted as lost, and one relay's view was enough to raise the register, which cannot move back.

**Fix.** One rule: the point gives up an index's answers only to keep another index fresh.
- While the lag is over 5 s or unknown, nothing is fresh, so the point waits for a shard that is opening or behind, and for 45 s for one that is silent or failing. This replaces the limit of 100 ticks per step, which
  small steps evaded. A replica now reports that it is opening until it has the readers of its commits; before, it looked like an empty disk for that time.
- A relay sends its candidate to its peers, and a second relay publishes it only if its own reports do not block it.

**Tests.** `ReadAvailabilityTest.keepsTheOldPointThroughAnOutageOfANodeDuringACatchUp` and `answersWhileOneRelayCannotReachASlowShard`, `CandidateSelectorTest`, and `models/point_advance.pml`. Scripts:
`history_read_point_skips_backfilling_index.py`, `region_restart_abandons_old_point.py`, `partition_one_relay_advances_past_replicas.py`.

**Cost.** A shard that dies for good during a catch-up or a restart of the region delays the other indexes by up to 45 s. Each tick takes one more message inside the region; not measured. A relay
of 0.2.0 drops that message and proposes by itself, so the upgrade rolls.

**Tried in vain.**
- The second relay first refused a tick whose catalog it lacked. A relay that had just joined then stopped the point in `RelayReplacementTest`.
- Rejected by reasoning: letting the second relay wait for silent nodes too. After its own restart every dead node looks recently silent, so each restart would have cost 45 s.
- Also rejected: waiting only across a gap in the log. A long replay within retention has the same problem, and no gap.
