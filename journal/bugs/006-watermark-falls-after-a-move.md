# 6. The watermark falls when a relay returns to an earlier machine

**Found by** the Spin model (`UNMERGED_MOVE`), and shown on real processes by an independent model tester of histories.

**How it showed.** A relay moved to a new machine while one peer was paused, and confirmed a delete there. The region was cut
off, the other peer died, and the relay returned to its first machine. The watermark fell from 8 to 6, and the deleted document was found again.

**Cause.** On the new machine the relay took its floor from home, so no incarnation number reached the paused peer. The old
disk and the old witness agreed, and the two majorities shared no process.

**Fix.** A relay renews its witness every second with the machine's monotonic clock, and a process accepts only one that is less than 30 s old.
A relay that has not merged both peers takes home's position only 31 s after its start. Any other machine's witness has then expired.
The 2 s for which a witness gave way to home are gone.

**Tests.** `RelayReplacementTest.neverDecreasesAfterAMoveThatTheOnlyLivePeerMissed`, and `readpoint_watermark_decreases_after_relay_move.py`. The model now has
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

[Bug 151](151-expired-witness-stops-reads.md) has since reduced that cost.

## A reused incarnation number

**Found by** the first search of the model with more than two restarts (`read_point RESTARTS=3 ONE_GATEWAY`). It was not shown on real
processes: a gateway must pause between two replies of one exchange while a relay loses its disk and recovers.

**Cause.** A relay's unfinished merge stored its number on one peer. That peer lost its disk and recovered from home, which knows no numbers. The
relay's next process, on an old disk, took the same number, so a reply that a gateway had held across that restart was not fenced. The number of a finished
merge could vanish too, if both peers in turn recovered from home alone. That would also revive a witness on an earlier machine.

**Fix.** Three rules keep one invariant: a number is stored anywhere only if every recovered relay has its predecessor.

| rule | flag that removes it | violated with |
| --- | --- | --- |
| A merge ends two above the highest number that it finds. | `ONE_INCREMENT` | 3 restarts |
| It gets there in steps of one, each stored on all three relays, and first levels a peer that is behind. | `NO_LEVELING` | 4 |
| Home's position becomes a floor only after one peer's numbers are stored. | `HOME_WITHOUT_PEER` | 4 |

**Tests.** `IncarnationTest`. The model holds with three restarts (2.2 million states) and with four (15.2 million), now also if one round of a read spans
several losses (`ROUND_SPANS_LOSSES`), which had been a limit. These searches used hash compaction. `MERGED_LOSSES`, which hid the trace, is gone.

**Cost.** A merge takes one more round, or two after an unfinished one; not measured. A relay that reaches neither peer no longer votes. No message has changed.
The longer merge and the witnesses of bug 151 multiply the model's states, so the searches with moves now use one gateway, or reads of one step
(`ATOMIC_READS`). With moves, four restarts of any relay did not finish in 330 s; three do, and five of one relay.

**Rejected.**
- Random numbers, compared for equality. Relays merge numbers by their maximum, so an old, higher one would come back.
- A random token that each relay changes at a merge, and that a gateway must know before its round. It fences replies, but a witness would need
  each peer's token, and would be invalid for up to a second after any restart of a peer.
- A time limit on a round. It adds a wait to every start, and does nothing for witnesses.
