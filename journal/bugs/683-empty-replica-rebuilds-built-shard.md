# 683. An empty replica began a shard that a restarted peer had built

**Found by** `RebuildRecoveryTest.builtShardSurvivesTheLossOfItsBuilderInTheFilesOfACopy`, which is its test. It cost redundant requests to home, and no answer.

**Cause.** A restarted node opens a generation that does not serve only once its serving replicas are current. Until then its peers took it for empty.

**Fix.** An empty replica of such a generation waits until each live peer has opened its replica. The first fix waited 10 s, but a peer defers the opening for up to 60 s.
The wait needs no timeout: after those 60 s the peer reports a replica or a failure, and with a disk that hangs it is not live. `emptyReplicaWaitsForAPeerThatDefersOpeningTheBuiltShard` tests a deferral of 20 s.

**Cost.** A rebuild that begins just after a node's restart starts that node's shards up to 60 s later on their other copies too.
