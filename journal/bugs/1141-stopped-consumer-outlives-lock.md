# 1141. A consumer of `changes --exec` outlived its lock

**Found by** an independent model tester of the fixes of writes and feeds, on real processes.

**How it showed.** After SIGTERM to the process group, a consumer finished its page beside the next run, and the copy kept a deleted listing. No release had it.

**Cause.** With `flock --close`, only `flock` itself held the lock, and the signal ended it at once.

**Fix.** The consumer inherits the lock.

**Tests.** `ChangesCommandTest.keepsTheLockOfAConsumerWhoseParentHasEnded`, and the script `changes_stopped_consumer_outlives_lock`, which signals a process group.
