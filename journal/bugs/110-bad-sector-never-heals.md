# 110. A store with one unreadable sector is reopened for ever

**Found by** an independent model tester of the Raft log's syncs and reads.

**How it showed.** A follower reopened its store about 20 times a minute, and never copied it from a peer.

**Cause.** Only a corruption led to a restore. Each reopening succeeded, because it does not read the sector.

**Fix.** A reopening now verifies the file whose read has failed, so the node stays out of the group. A failed read
proves no corruption (bug 108). So `ReadErrorMonitor` lets the node rejoin as empty only if reads still fail 10 s after
a majority without it has a leader and the whole log. The same rule covers the files of the Raft log. The scrubber
resumes its pass after a failure.

**Tests.** `ReadErrorMonitorTest`, `DocumentStoreTest.reportsAnUnreadableFileAndCanBeCleared` and
`raftsync_bad_sector_never_heals.py`, where the node healed after 12 attempts.

**Cost.** A transient read error of over 10 s on one node, whose disk still accepts writes, costs a copy of the store.
RocksDB tells a read error from others only in its message.
