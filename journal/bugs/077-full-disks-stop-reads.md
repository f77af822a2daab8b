# 77. Copies on full disks answer 503, although their last state is intact

**Found by** the disk-fault runs, and given a script by an independent model tester of histories.

**How it showed.** With every copy of a shard on a full disk, over half of the reads failed.

**Cause.** A replica that failed for any reason closed its readers, and was reopened after up to 16 s.

**Fix.** After an I/O error that is no corruption, the node keeps the replica's readers until the reopened replica holds the point, or the point has passed them. A failed read releases them.
The other shards of the same index no longer move the point past such a shard.

**Tests.** `ReadAvailabilityTest.answersWhileEveryCopyHasAFullDisk`, `CandidateSelectorTest.passesAFailedShardThatHoldsThePointOnlyForAnotherIndex`, and `history_known11_full_disks_stop_reads.py`.

**Cost.** The retained readers keep their heap and their deleted scratch files meanwhile; not measured.

**What remains.** If another index can advance, it moves the point, and the full one answers 503 between its retries (the script's `--other-index`). A region has one watermark, so one of the two must yield, and a
node that cannot write counts as dead. Two voting relays on full disks likewise count as two dead ones.
