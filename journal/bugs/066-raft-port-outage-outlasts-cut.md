# 66. Writes stay stopped after a cut of the Raft port has ended

**Found by** an independent model tester of network partitions.

**How it showed.** After a cut of 60 s, writes resumed only 51 s later.

**Cause.** The gRPC connections were in TCP's retransmission backoff. They were replaced only after an outage of the
other port's heartbeats.

**Fix.** Every member now probes the others' Raft ports, and replaces its connections after 5 s without a reply. For a
leader, replies to entries count too, because a probe can wait behind a backlog.

**Tests.** `ReplicatedLogTest.replacesStalledRaftConnectionsBetweenResponsiveNodes` and
`partition_raft_port_outage_outlasts_cut.py`, where writes resumed after 2.2 s (one run).

**Cost.** Leaders and candidates also send one probe to each member every 2 s.

**The first version was wrong.** It counted replies to heartbeats, which have their own connection. A new leader opened
that one afresh, and so never replaced the stalled one for entries. The test failed once in a full run;
`replacesAStalledConnectionForEntriesWhileHeartbeatsPass` forces the case.
