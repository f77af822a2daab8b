# 193. After one failed deletion, a log node never rejoined

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** The deletion of a segment's second link failed once at a start. Every later attempt reported that the directory was locked.

**Cause.** The fix of bug 108 added file operations after the server's start. Their exception type was not among those that close the server.

**Fix.** Any exception of the start closes it.

**Tests.** The script `logfaults_failed_unlink_leaks_server`. `ReplicatedLogTest.closesAServerWhoseStartHasFailedWithAnUncheckedException` fails the next file operation instead, with the same exception.

**Cost.** None.
