# 457. The return of the leadership aborted the admission of a log node

**Found by** the first move of a home-only log under load.

**How it showed.** The move took 49 s. Two handovers to the new home elected a node of the old one, and each restarted an admission.

**Cause.** The first new member was eligible while the second was copying the log. Ratis refuses a transfer during a membership change, and the leader then stepped down. The model missed it, because an admission is one step there.

**Fix.** The leadership returns only while no change is in progress. The test is `LeadershipPolicyTest.returnsHomeOnlyAfterAMembershipChange`.

**Cost.** The leader stays outside home for as long as any node is being admitted.
