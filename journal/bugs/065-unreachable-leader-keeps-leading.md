# 65. A leader that only its followers reach keeps leading

**Found by** an independent model tester of network partitions.

**How it showed.** Writes stopped when a firewall dropped connections to the leader, when the leader alone lost a
region, and when its links dropped large packets.

**Cause.** The leader resigned only without heartbeat replies from a majority.

**Fix.** Each status answer names the log nodes and the regions to which its sender cannot connect. After 5 s,
`LeaderConnectivity` hands over to a current follower if most nodes cannot connect to the leader, or if that follower
reaches all of the leader's regions and one more. Dropped large packets are a stall, which the fix of bug 64 detects.

**Tests.** `LeaderConnectivityTest` and `partition_unreachable_leader_keeps_leading.py`.

**Cost.** One new component in a message, which 0.2.0 ignores. Each log node sends heartbeats to at least one node of
each region. If every log node lacks another region, the leader stays.
