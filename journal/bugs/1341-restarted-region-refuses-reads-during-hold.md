# 1341. A restarted region answered 503 for the whole write hold

**Found by** an independent model tester, on real processes, in the fix of [860](860-old-and-empty-relay-disks.md). No release had it.

**How it showed.** A region was down while home was restored, and started with intact disks and expired markers. It answered every read with 503 until the hold ended.

**Cause.** The restored leader had no report of the region, so the relays waited for home's position without a timeout. No read point of a region other than home's passes a hold, so they never reached it.

**Fix.** While its log ends in a write hold, such a relay treats home as giving no bound, and takes its merge after 15 s.

**Cost.** During a hold, two old relay disks are recognized only if an index node, or a report to the current leader, has the later point.

**Test.** `RelayReplacementTest.resumesAtTheLastPointDuringAWriteHoldAlthoughTheLeaderHasNoReport`; `readpoint_power_loss_during_hold_stops_reads`.
