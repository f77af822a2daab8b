# 1702. A script erased a value under another spelling of its field's parent

**Found by** an independent model tester, once, and confirmed by another on real processes.

**How it showed.** `ctx._source.a.b.c = 2` on `{"a.b":[{"c":1,"d":1}],"a":{"b":{}}}` got 200, and removed `"a.b"` with its `d`. An increment did the same, also to a scalar.

**Cause.** A statement is merged as the partial document `{"a":{"b":{"c":2}}}`, whose objects replace any other value of their paths. The script refused a parent that is no object, but looked for other spellings only if the literal parent was missing.

**Fix.** A statement gets 400 if any spelling of a parent has a value that is neither an object nor cleared, as it does for the literal spelling.

**Rejected.** Refusing every statement beside another spelling would refuse `ctx._source.sizes['9.5']++` beside the key `"9"`.

**Cost.** One more pass over the keys along the path, only if the field has a parent and another key is a prefix of its path.

**Tests.** Three rows of `ScriptedUpdateTest.namesTheCauseOfAFailureAndChangesNothing`.
