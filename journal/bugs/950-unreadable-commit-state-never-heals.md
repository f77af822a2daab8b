# 950. One bad sector in `commit.state` kept a replica failed for good

**Found by** an independent model tester of storage, on real processes.

**How it showed.** The replica failed at every reopening. With one copy the index answered 503, although home had every document.

**Cause.** `loadCommit` handled a corrupt state file, but not an unreadable one.

**Fix.** That of [979](979-transient-read-error-deletes-commit.md).

**Test.** `DiskErrorTest.replacesACommitWhoseStateIsUnreadable`.
