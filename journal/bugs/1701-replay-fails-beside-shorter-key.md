# 1701. A replayed assignment below `stock['9.5']` failed beside the size `9`

**Found by** an independent model tester of the fix of [1630](1630-dotted-assignment-fails-in-replay.md), on real processes.

**How it showed.** A replay of `ctx._source.state = 'sold'; ctx._source.stock['9.5'].count = 0` got 400 once `9.5` was null, and the listing was open again.

**Cause.** Any sibling whose key was a prefix of the path counted as another spelling of the parent, whatever it held.

**Fix.** The check of [1702](1702-assignment-erases-other-spelling.md) replaces that guess. It refuses only a value that the merge would remove.

**Cost.** An assignment whose parent exists only as an object under a dotted key now succeeds, as a `doc` does.

**Test.** The row with `u['9.5'].n` of `ScriptedUpdateTest.executesTheStatementsInOrder`.
