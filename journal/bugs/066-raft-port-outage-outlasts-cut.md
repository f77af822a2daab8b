# 66. Writes stay stopped after a cut of the Raft port has ended

**Found by** an independent model tester of network partitions.

**How it showed.** After a cut of 60 s, writes resumed only 51 s later.

**Cause.** The gRPC connections were in TCP's retransmission backoff. They were replaced only after an outage of the
other port's heartbeats.

**Fix.** Every member now probes the others' Raft ports, and replaces its connections after 5 s without a reply. For a
leader, replies to heartbeats count too, because a probe can wait behind a backlog.

**Tests.** `ReplicatedLogTest.replacesStalledRaftConnectionsBetweenResponsiveNodes` and
`partition_raft_port_outage_outlasts_cut.py`.

**Cost.** Leaders and candidates also send one probe to each member every 2 s.
