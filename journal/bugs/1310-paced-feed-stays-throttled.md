# 1310. A paced feed stayed throttled after an overload, while searches queued

**Found by** an independent model tester, in the [runs at full size](../time-profile.md#the-hard-cases). The fix was tested only in the simulation.

**How it showed.** For minutes, 30% of a feed of 30,000 writes/s got 429, although every region kept up. In the simulation, 86 to 91% did, a minute after the overload had ended.

**Cause.** The overload made the flow low, and delayed searches held the low limit at its minimum. A flow becomes paced again only once its requests stop queueing, which they never did under that limit.

**Fix.** Under a limit, a feed and a batch job look alike, so the leader probes (`DemandProbe`). After 10 s of refusals under the limit for searches, it ignores their delay for 15 s. The limit for the regions' backlog still applies.
The probe continues while the low backlog drains, or the low class uses under 70% of its limit, for at most 60 s. A second reader found that a job which its client limits had extended it without end. Each probe doubles the delay of the next, up to 160 s.

**Tried in vain.** A probe of a fixed 15 s. It ended before the backlog had drained, and a feed of bulks of 500 stayed low throughout it: the limit spreads each bulk over more than 50 ms, which counts as queueing.

**Cost.** A batch job that is refused also gets the probes, with `priority=low` too. It then ignores delayed searches for about a third of its first 100 s, and later for about 15 s in 175.
After a long overload, a feed can wait 160 s for its probe. A feed that is never refused, because its client waits for a connection, gets none.

**Tests.** `FlowControlTest.admitsAPacedFeedAgainAfterAnOverloadWhileSearchesQueue`, whose three feeds were current within 30 s; `throttlesABatchJobForSearchesAgainAfterAProbe`; `DemandProbeTest`.
