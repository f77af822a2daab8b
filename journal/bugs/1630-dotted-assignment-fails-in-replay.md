# 1630. A replayed assignment to a dotted key failed on its cleared parent

**Found by** an independent model tester of the fix of [1554](1554-assignment-and-equal-version-overwrite.md), which caused it, on real processes.

**How it showed.** A replay of `ctx._source.state = 'sold'; ctx._source.stock['9.5'] = 0` got 400 once `stock` was null, and the listing was open again.

**Cause.** Any dot in the statement's own keys counted as a possible other spelling of the parent.

**Fix.** One rule for both: another spelling exists only if a stored sibling, other than the statement's key, is a prefix of the remaining path.

**Tests.** The rows with `'9.5'` and `['a.b'].c` in `ScriptedUpdateTest`, and the script `writes_replay_fails_on_dotted_key_of_cleared_parent`.
