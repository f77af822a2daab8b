# 1012. `load` saved rows whose numbers were rounded

**Found by** an independent model tester of clients, on real processes.

**How it showed.** `"2.5"` in an `integer` field, beside strings with a decimal comma, was indexed as 2. A `float` and a `scaled_float` rounded too, which the fix of [bug 912](912-load-ignores-number-format.md) covers.

**Cause.** A string that the field's format could not read went to the server without the check of its precision.

**Fix.** The check applies to the number that the server would read. It costs nothing.

**Test.** `SourceConverterTest.rejectsAFractionThatOnlyTheServerWouldRead`.
