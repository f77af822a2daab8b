# 1112. A script could not assign an object beside a longer unmapped key

**Found by** an independent model tester of the fix of [288](288-update-keeps-other-spelling.md#unmapped-paths), on real processes. No release had it.

**How it showed.** `shops` had the keys `example.com` and `example.com.au`. `ctx._source.shops['example.com'] = params.shop` got 400 "cannot clear the unmapped".

**Cause.** The assignment of an object first merges a null, and the check for cleared paths judged that intermediate result.

**Fix.** That null skips the check. Each statement still merges alone, so a script that clears both keys must clear the longer one first; the manual says so.

**Cost.** The longer key remains, as in 0.4.0 and as with the same object in `doc`.

**Tests.** Two rows of `ScriptedUpdateTest.executesTheStatementsInOrder`.
