# 293. An election could overwrite a stored vote, or win after it had ended

**Found by** a model that compared Ratis 3.3.0 with its later fixes (RATIS-2761). No run of real processes has shown it.

**How it showed.** In two tests that delay the election's thread:

- A candidate was writing term 2 when it granted a vote in term 12. The term file ended with term 2, so it had lost a vote that the node had confirmed. Both writers also use one temporary file.
- The last step of an ended election ran after the node had become a candidate in a later term. The node led that term without any vote, so a term could have two leaders. That needs the thread to stall for about an election timeout.

**Cause.** `LeaderElection` synchronizes on an adapter of the server, which no other thread locks. It also calls `changeToLeader` after that block, and the server then checks only that it is a candidate.

**Fix.** `LockingRoleInfo` gives each election an adapter that changes the term, vote or role only under the server's monitor, and only while that election is the current one.

**Tests.** `ElectionLockTest`.

**Cost.** One class in a package of Ratis, and one field set by reflection. Raft messages wait while a candidate syncs its term, as they do for a vote. `LeaderWatchdog` checks the role before it locks, so that the loop does not wait too.

**Rejected.** A lock around the term file alone leaves the race on the term and vote in memory. The server's monitor alone leaves the late victory. A patched copy of `LeaderElection` would depend on the order of the class path.
