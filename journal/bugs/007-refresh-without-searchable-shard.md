# 7. A refresh or an index creation reports success while a shard cannot be searched

**Found by** an independent model tester of histories.

**How it showed.** With one node dead and no second copies, `PUT /{index}` gave `shards_acknowledged: true`, a bulk with `refresh=true` had no
errors, and `_refresh` had `failed: 0`. Each next search got 503.

**Cause.** All three waited only for the watermark, which passes a lost shard so that other indexes stay current. `_delete_by_query?refresh` did the same.

**Fix.** After the watermark, the gateway sends a lookup without ids to every shard of the index, by the path of a search, until all answer or the timeout ends. A bulk
waits for each index separately, so only the items of the affected index get 504.

**Tests.** `RefreshWaitTest`, and `history_refresh_succeeds_without_searchable_shard.py`.

**Cost.** One more exchange and one round to the index nodes for each such request; not measured.

**Rejected.** The relay's status would need no round, but it is up to a second old, and does not show whether this gateway reaches the shard.

**A regression of the first version.** That lookup queued with the searches. An independent model tester measured 0.8 to 4.8 s for `refresh=true` under a search overload, against 0.2 s on 0.2.0. A node now
answers it without the queue (`ReadFailuresTest`).
