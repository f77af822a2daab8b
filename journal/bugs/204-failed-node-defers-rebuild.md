# 204. A node whose serving replica cannot recover delays a rebuild by a minute

**Found by** the simulation, seeds 3,001,121 and 3,002,157 on `ef892978`, and then shown on real processes.

**How it showed.** A node restarted with a disk that refused every write. Its peers waited 60 s for it to build its shards of a new generation.

**Cause.** A node opens a new generation only when its serving replicas have caught up, or after 60 s. Until then it reports nothing of that generation,
and peers yield to a live node that has not reported.

**Fix.** A serving replica that has failed defers nothing. The new replica then opens, reports its failure, and a peer builds the shard.

**Tests.** `RebuildRecoveryTest.peerBuildsTheShardOfANodeWhoseServingReplicaCannotRecover`; `rebuild_waits_for_failed_node.py`.

**Cost.** The restore of a failed serving replica may share its node with a rebuild's replay. Not measured.

**Wrong guesses.** The first test only filled the disk's bytes, and passed without the fix. Two versions of the script, with a local rebuild to three
shards, did too; we did not trace why. With six shards from home it took 77 s.
