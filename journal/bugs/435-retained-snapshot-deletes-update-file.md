# 435. A retained snapshot deleted an update file of the reopened replica

**Found by** reading the new code, before any release had it.

**How it showed.** A replica was closed and reopened while one of its snapshots stayed open, as after an I/O error or under a point in time. Once that snapshot was released,
the next commit failed with `NoSuchFileException`, which fails the replica again. No commit lost a file.

**Cause.** The last reference to an update file deleted it by path. A reopened replica numbers its scratch directory from its commits, so it can get the same path, and it links the same file names into it.

**Wrong guess.** Random file names seemed to rule out a collision. They do not for a file that both writers take from one commit.

**Fix.** A destroyed writer deletes no file; its directory is gone already. Unique scratch names would also do, but Lucene's own files follow the first rule.

**Test.** `UpdateRecoveryTest.snapshotOfAClosedStorageLeavesTheFilesOfItsSuccessor`.

**Cost.** None.
