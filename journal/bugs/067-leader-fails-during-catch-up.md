# 67. The leader fails while a follower catches up

**Found by** the fault campaign; an independent model tester of clients' histories wrote its script.

**How it showed.** A follower lacked 500 MB when the leader was killed. No write was saved, and the last saved ones
stayed invisible, for 6 to 12 s.

**Cause.** A new leader commits nothing, not even a tick, until a majority holds its whole log. Of the two remaining
nodes, one must first copy its backlog.

**Fix.** **Not fixed**, and nothing was built. The options:

- Confirming a new write sooner would leave it, or the entries before it, on one disk. No loss comes first.
- The backlog has no bound that writers could be held to: a paused follower must not stop writes.
- Confirming a write only with its tick would address the invisible writes, but not the outage. It adds up to a tick
  interval to every write, and the survivor may still not know that the tick is committed.
- A faster copy shortens the gap without bounding it.

With five log nodes, the three that are current form a majority without the lagging one.

**Tests.** `history_known04_leader_fails_during_catch_up.py` shows it. It was not run again after the other fixes.

**Cost.** None.
