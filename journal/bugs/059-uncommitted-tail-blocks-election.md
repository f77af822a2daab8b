# 59. After full disks, two healthy log nodes of three elect no leader

**Found by** an independent model tester of the home log.

**How it showed.** The followers' disks filled, and then the leader failed. The followers got their space back and
elected nobody.

**Cause.** A follower that reopened its log took the best log of any member as its floor, although it had a valid
witness. That log was the leader's uncommitted tail, which no survivor had.

**Fix.** A valid witness comes first in `LogRecovery`, whoever answers.

**Tests.** `LogRecoveryTest.prefersItsWitnessToTheUncommittedTailOfTheLeader` and
`logfaults_uncommitted_tail_blocks_election.py`. The model had checked only that all nodes together elect a leader. With
`NO_REBOOTS` it now checks every majority: the former rule fails after 2,925 states, and the new one holds (491,735).

**Cost.** None known. A node that has rebooted still takes the best log as its floor, because nothing else bounds its
promises. If the only holder of that log then fails, the node waits for it.
