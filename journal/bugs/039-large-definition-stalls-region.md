# 39. A large definition stalls a region at each catalog change

**Found by:** an independent model tester of rebuilds.

**How it showed:** Resharding an index with 1.7 MB of synonyms from 48 to 96 shards held the watermark for over a minute.

**Cause:** The relay encoded the whole catalog for each shard's subscription, and each replica decoded it. A shard reads only
its history.

**Fix:** Shard streams, and the start points for index nodes, carry the catalog without its indexes.

**Tests:** `DecodedBatchTest`; the script `rebuild_large_definition_stalls_region`: active after 9 s, and another index's
write invisible for 1.3 s at most.

**Cost:** The simulation's checker expected whole catalogs in shard streams, and failed until it was updated.
 A definition over 2 MB still gets 400 at a rebuild, because both generations count against the
catalog's 4 MB.
