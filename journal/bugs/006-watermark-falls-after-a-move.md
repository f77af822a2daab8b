# 6. The watermark falls when a relay returns to an earlier machine

**Found by** the Spin model (`UNMERGED_MOVE`), and shown on real processes by an independent model tester of histories.

**How it showed.** A relay moved to a new machine while one peer was paused, and confirmed a delete there. The region was cut
off, the other peer died, and the relay returned to its first machine. The watermark fell from 8 to 6, and the deleted document was found again.

**Cause.** On the new machine the relay took its floor from home, so no incarnation number reached the paused peer. The old
disk and the old witness agreed, and the two majorities shared no process.

**Fix.** A relay renews its witness every second with the machine's monotonic clock, and a process accepts only one that is less than 30 s old.
A relay that has not merged both peers takes home's position only 31 s after its start. Any other machine's witness has then expired.
The 2 s for which a witness gave way to home are gone.

**Tests.** `RelayReplacementTest.neverDecreasesAfterAMoveThatTheOnlyLivePeerMissed`, and `history_known14_watermark_decreases.py`. The model now has
two explicit machines. `UNMERGED_MOVE` holds with two restarts (26.1 million states) and with four (83.4 million, with hash compaction), and is violated without the expiry or without the wait. The simulation now returns a relay to an earlier
machine whether or not it has merged.

**Cost.** Availability, only while one voting relay is unreachable and a second one restarts:

| the second relay | before | now |
| --- | --- | --- |
| Restarts within 30 s, with its witness | Votes at once with home, after 2 s without | Votes at once |
| Has rebooted, lost its disk, or was stopped for longer; home is reachable | Votes at once | Votes after 31 s |
| Was stopped for longer; the region is cut off | Votes after 2 s | Needs the third relay, home, or `--force-recovery` |

The witness has one more component; one of 0.2.0 counts as expired.

**Tried in vain.**
- Letting a relay with an unexpired witness use home at once. Its witness may be fenced by a merge on the other machine, whose witness is
  then the valid one (`WITNESS_SKIPS_WAIT`).
- Scaling the 30 s by `timer_scale` was rejected: two machines could differ in it.

**Also found.** The first search with more than two restarts found a trace that needs no witness. A relay's unfinished merge stores its number on one peer, that peer loses its
disk and recovers from home without hearing the relay, and the relay's next process, on an old disk, takes the same number. A reply that a gateway
has held across that restart is then not fenced. That takes three disk losses with a partition between the relays after each of the first two. It is an open bug, shown only in the model, by `read_point RESTARTS=3 ONE_GATEWAY`.
