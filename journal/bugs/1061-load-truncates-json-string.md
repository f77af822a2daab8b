# 1061. `load` let the server truncate a fraction in a JSON string

**Found by** an independent model tester of clients, on real processes.

**How it showed.** `"2.5"` in an `integer` field, beside strings with a decimal comma, was indexed as 2.

**Cause.** A string that the field's format could not read went to the server without the check of its precision.

**Fix.** The check applies to the number that the server would read. It costs nothing.

**Test.** `SourceConverterTest.rejectsAFractionThatOnlyTheServerWouldRead`.
