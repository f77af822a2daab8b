# 1551. An update told a `write` key of a hidden key, and of the number of hidden elements

**Found by** an independent model tester of the fixes of 880 and [1290](1290-limits-reveal-size-of-hidden-values.md), which caused it, on real processes.

**How it showed.** `ctx._source.probe.a = 1` got 400 only if the document had the hidden key `"buyer.email"`. The longest accepted padding fell by 3 bytes for each element of an array whose members were all hidden.

**Cause.** An assignment refused to create its parent beside any dotted key. The limit on visible bytes counted an element that the source filter drops.

**Fix.** Only a dotted key that is a prefix of the assigned path refuses the assignment. If that key is hidden, the request already gets 403 without the document. An emptied element counts towards the share of its hidden path.

**Tests.** `ScriptedUpdateTest.hasOneStatusWhateverTheNumberOfHiddenElements` and the row with `secret.email`; the script `security_update_reveals_hidden_structure`.

The tester also saw a malformed string in a hidden number with `ignore_malformed` count as visible. That is part of what remains of 1290.
