# 57. Seconds without access to the log directories destroy the Raft group

**Found by** an independent model tester of the libraries under the log.

**How it showed.** After `chmod 000` on the log directories for 5 s, every node had marked its intact log as damaged,
and no leader was elected again.

**Cause.** `Files.exists` is false after any failed `stat`, so the identity file seemed missing. The node kept that
verdict in memory, and stored it once the disk worked.

**Fix.** Only ENOENT means that a file is absent, and a missing identity counts only if its directory can be listed. A
verdict on a Raft file that cannot be stored is dropped, so the next attempt verifies again. The store had four such
mistakes:

- Any "No such file" was a corruption. It now reopens the store, and is one only if the directory's listing lacks the
  file too.
- A reopening created a missing directory, and so an empty store.
- RocksDB could create a new database if it failed to access `CURRENT` (by reading; not reproduced).
- If the rename of a checkpoint failed, the next opening created an empty database under the new number, and deleted the
  old one.

**Tests.** `LogStorageTest.reportsNoCorruptionWhileItsDirectoryIsMissingOrInaccessible`,
`DocumentStoreTest.keepsItsStateWhileItsDirectoryIsMissing` and `keepsItsStateIfACheckpointCannotBeMoved`, and
`library_inaccessible_disk_discards_log.py`.

**Cost.** A node whose whole log directory is deleted while it runs needs a restart to rejoin as empty.
