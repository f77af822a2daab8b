# 184. On full disks, deleting an index frees no space

**Found by** a model reader, as a lead, and shown on real processes by the model that fixed it.

**How it showed.** Every index volume of a region had run out of inodes. 75 s after one of two indexes was deleted, its files remained, and the other was still stale.

**Cause.** A node keeps an index until the read point has passed its deletion. Since the fix of [bug 77](077-full-disks-stop-reads.md), the point passes a failed
shard only for another index, and a deleted index did not count.

**Fix.** It counts now, whatever the state of the others.

**Tests.** `CandidateSelectorTest.passesTheDeletionOfAnIndexAlthoughEveryOtherIndexHasAFullDisk`, and `readpoint_delete_frees_no_space.py`.

**Cost.** An index with a failed shard gets 503 from any deletion until that shard has reopened.

**Wrong guesses.** Three versions of the script filled the bytes of a tmpfs or an ext4 volume, and passed without the fix. A replica can reopen on such a disk,
and moves the point from memory before it fails again.
