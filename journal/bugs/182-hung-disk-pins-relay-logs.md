# 182. A hung index disk makes the relays' logs grow without a bound

**Found by** a model reader, as a lead, and shown on real processes by the model that fixed it.

**How it showed.** With one index volume frozen, a relay kept all 14 MB that were written in 110 s, under a retention of 1 MB.

**Cause.** The relays keep the log for every replica whose node has reported within a minute. A node whose disk hangs, or that accepts no connections, goes on reporting.

**Fix.** That minute now begins when the node was last live.

**Tests.** `CandidateSelectorTest.keepsTheLogOnlyForAMinuteForANodeThatReportsButIsNotLive`, and `readpoint_hung_disk_pins_relay_logs.py`.

**Cost.** Such a node may need a copy or a backfill when it resumes, as a dead one does.
