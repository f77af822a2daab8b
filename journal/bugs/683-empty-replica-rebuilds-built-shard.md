# 683. An empty replica began a shard that a restarted peer had built

**Found by** `RebuildRecoveryTest.builtShardSurvivesTheLossOfItsBuilderInTheFilesOfACopy`, which is its test. It cost redundant requests to home, and no answer.

**Cause.** A restarted node opens a generation that does not serve only once its serving replicas are current. Until then its peers took it for empty.

**Fix.** An empty replica of such a generation waits up to 10 s for the report of each live peer. A peer that takes longer still causes the redundant backfill.
