# 271. While every store stalled, leadership rotated and writes stopped

**Found by** a model fixer, from a lead in the list of bugs. The fix of [224](224-hung-store-write-keeps-leader.md) caused it.

**How it showed.** No log node could write its table files for over 25 s. The nodes logged 19 ends of a term, no write was saved for 21 s, and 56 of 194 failed.

**Cause.** The leader handed over whatever the state of its followers. It could still save writes, but a successor starts its term only once its store has written everything.

**Fix.** A node's status says whether an operation of its store has been running for an election timeout. A leader stays while every follower that answers says so, and hands over once one does not,
or once its last round of statuses is 2.5 s old.

**Tests.** `ReplicatedLogTest.keepsLeadingWhileEveryStateHangsAndHandsOverOnceAnotherResumes`; the script `logdelay_every_store_stalls`.

**Cost.** One more component in a message. A follower of 0.2.0 counts as healthy. Writes still wait once the leader's buffer of unstored writes is full.
