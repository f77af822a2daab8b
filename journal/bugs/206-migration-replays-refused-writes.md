# 206. The migration's replay saves writes that OpenSearch refused

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Under writes, the guide left a sold listing live in Tidemark, and 7 of 6,123 documents differed after a random feed. Every command exited with 0.

**Cause.** The guide replayed the feed from a position before the copy's snapshot, and assumed that this converges. Updates and creates depend on the
state, so it does not. The copy also lacks tombstones, so a late edit of a listing that was deleted before the position created it again.

**Fix.** The feed pauses until elasticdump has its snapshot. A feed that reorders first resends its recent deletes.

**Test.** `clients_migration_replays_refused_writes.py`, which takes these steps only if the guide has them.

**Cost.** The feed to OpenSearch pauses for some seconds. A way back in parts needs a pause throughout.

**Rejected.** Sending creates as index operations during the replay would overwrite a document for which OpenSearch had refused the create.
