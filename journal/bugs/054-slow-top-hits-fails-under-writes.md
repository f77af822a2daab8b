# 54. A slow `top_hits` or `inner_hits` search gets 503 under writes

**Found by:** an independent model tester of search.

**How it showed:** If the first round took over 2 s while another client wrote, every attempt failed with "has no reader at
seq_no".

**Cause:** Replicas release a tick 2 s after the read point passes it, and nothing held it between the rounds.

**Fix:** If such a search is still running after 0.5 s, the gateway opens a point in time at its watermark until it ends
(`SlowSearchPin`). That includes items of `_msearch`.

**Tests:** `TopHitsTest.finishesASlowSearchAfterTheReplicasHaveReleasedItsWatermark`; the script
`search_slow_top_hits_fails_under_writes`.

**Cost:** One timer per composed search; not measured.

**Rejected or tried in vain:** Pinning at the start costs every fast search a round trip. Pinning only on the retry doubles a
slow search. A node cannot decide alone, because a fast node releases the tick while a slow one still works.
