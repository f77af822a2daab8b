# 151. Two of three relays that return after 30 s answer nothing while their region is cut off

**Open.**

**Found by** an independent model tester of the read point's fixes.

**How it showed.** A region was cut off and its three nodes were killed. Two started 35 s later, with their disks and without a reboot.
Every read got 503 for the 60 s observed. 0.2.0 answered after 0.4 s.

**Cause.** The fix of [bug 6](README.md) lets a relay's witness expire after 30 s. Without it, the two relays cannot prove that they hold the latest read point.

**Why it stays.** A witness without a lifetime lets the watermark fall, and a wrong answer is worse than none. FT-16, FT-17 and BR-06 lose this case.
No other fix was tried. By reading, a relay that took home's floor writes no witness, so each later restart stops reads again while the third relay is dead.

**Test.** The script `readpoint_expired_witness_stops_reads`, which is expected to fail.
