# 189. A leader whose store reads hang kept leading

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** Only the reads of the leader's store were blocked, and updates failed.

**Cause.** Barriers need no read, so the log kept committing and the leader looked healthy.

**Fix.** The store notes its running reads. The leader ends its term once one has taken 12 election timeouts.

**Tests.** `ReplicatedLogTest.handsOverWhileAReadOfItsStateHangs`; the script `logdelay_leader_hangs_in_store_read --store-only`.

**Cost.** Two map operations for each lookup. Not measured.

**A wrong guess:** that a hung write needs no such rule, because the store's queue would fill and stall the apply. See bug 224.
