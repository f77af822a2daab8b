# 80. A region stands while its WAN relay reaches only a minority log node

**Found by** an independent model tester of partitions.

**How it showed.** The leader and a region's WAN relay were cut from the two followers. A confirmed delete stayed invisible
for all 30 s observed, although the other two relays reached every node.

**Cause.** Any log node counted as direct access, and nobody compared the sources of one relay with those of another.

The same mistake held for a whole region: one log node that was level with the region counted as healthy, so the other regions were
polled only 3 s after it had stopped calling itself the leader.

**Fix.** A relay's status carries the highest position of its sources. A relay whose sources are 0.6 s behind those of a peer has no
access, so the usual takeover follows. A relay polls the other regions unless it reaches a current majority of the log nodes.

Peers do not compare the WAN relay's *head* with their sources. That would also work against a 0.2.0 relay, but it would pull a second copy
over every link that has a backlog.

**Tests.** `FailoverTest.leavesALeaderThatIsInAMinority`: 1.15 s of lag with one or two relays in the minority, and 1.7 s with the
whole region; without the fix, the stream stood for all 8 s. `partition_region_follows_minority_log_node.py`, also with `--remote`.

**Cost.** One new component in a status. A 0.2.0 relay ignores and omits it, and so keeps the defect until it is upgraded.
