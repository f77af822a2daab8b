# 235. Closing Ratis took 6 s while a Raft port was cut

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** One follower's Raft port was cut, and the leader reopened its log after one failed file access. No write was saved for 7.9 s.

**Cause.** Ratis waits 3 s for the streams of each outgoing connection to end, and has two to each member.

**Fix.** After 200 ms the close cancels the outgoing connections, as it already did with the incoming ones. The same outage took 2.5 s (one run each).

**Tests.** `ReplicatedLogTest.closesItsServerWithoutWaitingForStalledConnections`; the script `partition_raft_close_stops_writes`.

**Cost.** Two more private fields of Ratis are read.
