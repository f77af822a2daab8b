# 1631. An assignment told a `write` key whether an array has hidden elements

**Found by** an independent model tester of the fix of [1551](1551-update-reveals-hidden-structure.md), on real processes. The fix of 880 caused it.

**How it showed.** `{"bids":[{"limit":7}]}` and `{"bids":[]}` read alike, but `ctx._source.bids.probe = 1` got 400 only on the first.

**Cause.** Only a truly empty array counted as a cleared parent.

**Fix.** An empty array is no cleared parent if `_source.excludes` can hide a path below it. Both get 400, as in 0.4.0.

**Tests.** The row with `bids.probe` in `ScriptedUpdateTest`, and the script `security_assignment_reveals_hidden_elements`.

**Cost.** A replay of such an assignment can fail, which is part of what remains of 880.
