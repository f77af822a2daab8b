# 1111. A dotted key was moved into a stored null, and the next value erased it

**Found by** an independent model tester of the fix of [288](288-update-keeps-other-spelling.md#unmapped-paths), on real processes. No release had it.

**How it showed.** The unmapped `{"weight":null}` was updated with `{"weight.unit":"kg"}`, and then with `{"weight":5}`. Both got 200, and the unit was gone. A script could not increment a key that had been moved.

**Cause.** The merge guessed that the null stood for an object, so that a later null would clear the key.

**Fix.** The rule is removed, with its error "cannot set the unmapped". The key is stored beside the null, as in 0.4.0.

**Cost.** A later null keeps that key, so 288 and the third case of 880 are open again. The entry of 288 lists the rejected alternatives.

**Tests.** `PartialUpdateTest.keepsADottedKeyThatWasSetBesideANull`, a row of `ScriptedUpdateTest.executesTheStatementsInOrder`, and the property test of `DottedPathResolverTest`, which accepts no missing value again.
