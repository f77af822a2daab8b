# 958. `/_slow_searches` is empty although a recent search was slow

**Found by** an independent model tester, on real processes.

**How it showed.** `/_slow_searches` is empty although a recent search was slow.

**Cause,** by reading. `SlowSearches.addSlowest` drops the 21st slowest search, although it outlives the others.

**Open.** No fix has been tried yet.

**Test.** `monitoring_slow_searches_omit_recent`, which is expected to fail.
