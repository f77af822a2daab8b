# 373. On real processes, the read point still passes a cutover to a lost shard

**Found by** an independent model tester, who ran the scenario of [332](332-deletion-passes-later-cutover.md). It is open, and has no test.

**How it shows.** An idle region has two index nodes. One holds the only copy of `reviews`, and of a ready generation of `listings`. That node is paused, a third index is deleted, and about 100 ms later the cutover is allowed.
Both remaining indexes then answer 503, in four of four runs, although no index can advance and the old generation has a live copy. No answer is wrong. In one run without `reviews`, home did not cut over, and the old generation answered.

**Cause.** Unknown. An unverified guess: the live replicas hold no tick between the deletion and the cutover, so the first candidate after the deletion follows both.
