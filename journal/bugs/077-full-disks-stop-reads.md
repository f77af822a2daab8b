# 77. Copies on full disks answer 503, although their last state is intact

**Found by** the disk-fault runs, and given a script by an independent model tester of histories.

**How it showed.** With every copy of a shard on a full disk, over half of the reads failed.

**Cause.** A replica that failed for any reason closed its readers, and was reopened after up to 16 s.

**Fix.** After an I/O error that is no corruption, the node keeps the replica's readers until the reopened replica holds the point, or the point has passed them. A failed read releases them.
The other shards of the same index no longer move the point past such a shard.

**Tests.** `ReadAvailabilityTest.answersWhileEveryCopyHasAFullDisk`, `CandidateSelectorTest.passesAFailedShardThatHoldsThePointOnlyForAnotherIndex`, and `readpoint_full_disks_stop_reads.py`.

**Cost.** The retained readers keep their heap and their deleted scratch files meanwhile; not measured.

## Why the rest cannot be fixed

If another index can advance, it moves the point, and the full one answers 503 between its retries (the script's `--other-index`). Let A be the index that can
store nothing more, with a saved write at position 10 that it lacks, and let B have one at 11.

1. B's write must be visible within 3 s, so some response then carries a watermark of at least 11.
2. The region has one watermark, which never decreases, so every later response of A carries at least 11.
3. A response is the exact state at its watermark, so it must include the write at 10, which A lacks.

One of these must yield, or A's answer. A stale answer under the new watermark would be wrong, and would meet a `min_watermark` without its write. A watermark for each
index would break the second promise. Holding B back would let one full disk stop a whole region. So A refuses, as if its nodes were dead. Keeping A's writes in memory
only delays this until the heap is full; a retry already does so until its first flush. Two voting relays on full disks likewise count as two dead ones.

## Three proposals

A reviewer disputed the argument, because it assumes that the shard cannot be served elsewhere. This answer has had no second reader.

- **A replica on a node with space.** Home does that after `placement.replace_after`, for a node that counts as down. It bounds the outage, but a copy takes time, and there may be no such node.
  Checking this showed a gap, which is fixed: a node counted as down only under 8 MB free, but a large replica stops flushing at up to 256 MB, and so stayed there for good. Its node now counts as down too
  (`DiskBudgetTest.reportsADiskAsFullIfItsLargestReplicaCannotFlush`). The cost is that such a node's other duties move as well.
  The gap is by reading. A script could not hold a tmpfs between 8 and 15 MB free beside the shard's own writes: the replica stayed with 38 MB free, and moved with none, both as before.
- **Forwarding the shard's reads to another region.** A read needs exactly this region's tick. Another region keeps a tick only for seconds around its own point, and may be behind or unreachable, or not exist. A region that forwards
  also no longer survives the loss of its link. Not built.
- **Reserving disk for the live stream.** `DiskBudget` does that against the node's own merges and rebuilds. A reserve is finite, so the stream, or another program's files, fills it in the end.

**Second reading,** by an independent model. The argument holds for searches of an index with a write that no node can store. It does not cover a read of an id without a later record, or a shard without a later write, whose old state is exact at the new watermark. On real processes, a replica of 300 MB stayed with 44 MB free and moved with 11 MB.
