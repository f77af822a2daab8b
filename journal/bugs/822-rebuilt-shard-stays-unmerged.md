**Fix.** After its last chunk, the backfill of a generation that does not serve starts every merge that doubles its largest input. It ends only after those, and the merges that were running. The other copies fetch the result, so none of them merges.
The last chunk counts as pending meanwhile, so no commit or report has a new state, and a resumed backfill waits again. Later merges of live records are not awaited. A rebuild's large merge now has its share of the class like any other task.

**Rejected.** A larger share for the merges after the cutover: it takes the CPU from searches when they cost the most, on every copy.

**Limit.** The merges need a second copy of the shard on disk. If less than twice its size is free beyond the reserve, the shard cuts over as before, since only the deletion of the previous generation makes room.

**Cost.** A rebuild takes one more merge of each shard, by the policy's estimate 15 s of CPU per GB, and its copies fetch the merged files. The regional peak has not been run again, so the effect on its refusals is not measured.

**Test.** `FinalMergeTest`: six segments before the fix, and one after.
