# 1555. The fix of 880 did not apply to a document with any dotted key

**Found by** an independent model tester of the fix of [880](880-replay-keeps-outdated-content.md), on real processes.

**How it showed.** Beside the key `"9.5"`, a replayed script got 400 for its cleared parent, and the sold listing was open again.

**Cause and fix.** Those of [1551](1551-update-reveals-hidden-structure.md): every dotted sibling counted as another spelling of the parent, and now only a prefix of the path does.

**Tests.** The row with `secret.email` in `ScriptedUpdateTest`, and the script `writes_replay_fails_beside_unrelated_dotted_key`.
