# 5. A node is `safe_to_stop` while it serves the only copy

**Found by:** an independent model tester of partitions.

**How it showed:** A draining node that one relay could not reach was `safe_to_stop` after 1 s. Once it was stopped, reads
got 503.

**Cause:** `RegionReconciler` took a node that is absent from one report for empty.

**Fix:** Such a node is drained only once that report shows a current copy of every serving shard on a node of its placement.
A dead node's drain therefore still ends.

**Tests:** `MembershipTest.drainsAnUnreportedNodeOnlyOnceItsShardsAreServedElsewhere`; the script
`partition_drain_safe_to_stop_too_early` (safe after 46 s, no failed read).

**Cost:** The drain of a dead node also waits for a shard that was lost on another node, because the catalog does not say
which shards have moved. `drain_blocker` names that.

**Rejected or tried in vain:** Combining the reports of all relays: a node can be cut from every relay, and still answer
gateways.
