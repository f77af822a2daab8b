# 682. A leader with slow reads of its store kept leading

**Found** [on separate machines](../marketplace-peak.md), at 30,000 writes/s on 20 million listings. With its disk at 200 operations and 10 MiB a second for 22 s, the leader saved under 8,000 writes/s,
refused 493,362, and never handed over. Lag reached 6.8 s, against the promise of 3.

**Cause,** by inference. No delay measured the reads with which a leader resolves updates; [slow-leader](../slow-leader.md) had listed that gap. `local slow --disk` delays only syncs, so one machine could not show it.

**Fix.** The disk delay is at least ten times the age of the oldest running read.

**Test.** `DelayTrackerTest.countsLastingSlowReadsAsADiskDelay`. The same fault on the same cluster then caused a handover after 1.1 s, a lag of 2.02 s and no failed request. That is one run,
on another log node that had just restarted. Its reported disk delay of 5.4 s exceeded the fault's age, so it came from the reads. The simulation does not model slow reads.
