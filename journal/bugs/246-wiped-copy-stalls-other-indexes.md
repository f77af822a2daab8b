# 246. An only copy that loses its disk during a cut stops every other index

**Found by** an independent model tester of regions, as a lead, and repeated by the model that fixed it.

**How it showed.** 60 s after a cut of 10 s, another index still stood, with 76 s of lag. In the simulation, a restart of all relays during such a replay did the same.

**Cause.** A catch-up waited without a timeout for a shard that replays far behind the point, unless a relay had seen the point pass it ([175](175-replaying-shard-stalls-other-indexes.md)).
An empty replica replays its index from the creation, and the point had never passed it.

**Fix.** That wait ends after 45 s of the replay, as for a node that is down, or after 5 s if the lag is short and the log has no gap. A replica that has kept its disk replays one commit interval of 5 s.
One that is still opening a commit has no timeout.

**Tests.** `ReadAvailabilityTest.doesNotWaitForTheWholeReplay*`, `CandidateSelectorTest`, `point_advance NO_REPLAY_TIMEOUT`, and the script `readpoint_wiped_copy_stalls_other_indexes`.

**Cost.** If a restarted shard needs longer than the timeout to come within 40 ticks of the point, and another index can advance, it answers 503 until it has caught up, instead of stale results.

**Tried in vain.**
- The first simulated replica was too fast: it reached the point, and then stalled it only by being slower than the writes, so two tests failed with and without the fix. It now stays behind.
- Rejected by reasoning: detecting a lost disk by the relays' replay floor, which can rise while a healthy node starts; and a timeout for opening, which would penalize a large index at every restart.
