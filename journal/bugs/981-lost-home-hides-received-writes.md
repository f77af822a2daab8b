# 981. A region that loses home hides writes that it has received

**Found by** an independent model tester, on real processes.

**How it showed.** A region that loses home hides writes that it has received.

**Cause,** by reading. Read points are only ticks.

**Open.** No fix has been tried yet.

**Test.** `readpoint_lost_home_hides_received_writes`, which is expected to fail.
