# 925. Commands printed control characters of their input, and the key of a refused URL

**Found by** an independent model tester of access control, on real processes.

**How it showed.** A column name with escape sequences reached the terminal. The error for `--url https://user:KEY@host` quoted the key.

**Cause.** The last handlers of errors printed messages unchanged.

**Fix.** Failures, usage errors and stack traces pass `Tidemark.printError`, which replaces control characters and indents further lines. Replacing line breaks too would have made the lists of ambiguous fields unreadable.
A URL with `@`, or one that does not parse, is not quoted. It costs nothing.

**Test.** `ErrorOutputTest`.
