# 76. Two of three nodes restart during a catch-up, and the region answers nothing

**Found by** two independent model testers, of histories and of regions.

**How it showed.** During a backfill past retention, three nodes were killed and two returned with their disks and witnesses. Every read got 503, also
after the region was cut off again. If home was unreachable at the restart, the region answered.

**Cause.** A relay used its witness only if it had no floor yet. Home answered first, with a position that the point reaches only at the end of the catch-up.
That precedence was a partial defence against [bug 6](006-watermark-falls-after-a-move.md).

**Fix.** An expiring witness is a proof by itself, so the precedence is gone: a relay takes the lowest floor that any of the three ways gives.

**Tests.** `RelayReplacementTest.resumesAtTheOldPointFromTwoWitnessesWhileHomeIsAhead`, and `history_relay_restart_during_catch_up_stops_reads.py`.

**Cost.** None beyond that of bug 6: a relay that was stopped for 30 s has no witness, so the region then needs its third relay or the end of the catch-up.
