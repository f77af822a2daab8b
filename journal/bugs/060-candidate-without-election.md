# 60. After full disks on XFS, no leader is elected

**Found by** an independent model tester of the libraries under the log.

**How it showed.** The log disks were full for 15 s. Afterwards all nodes ran, and none led.

**Cause.** Ratis ends its election thread at any exception, and remains a candidate. An earlier fix looked for one
symptom, an empty term file. On XFS, creating the temporary file fails instead.

**Fix.** A candidate that has requested no vote for ten election timeouts restarts its server, whatever the cause.

**Tests.** `LogDamageTest.electsALeaderAfterTheCandidatesHaveFailedToStoreTheirTerms` and
`library_full_disks_leave_no_leader.py`, where writes resumed 1.7 s after the space was back (one run).

**Cost.** None known.
