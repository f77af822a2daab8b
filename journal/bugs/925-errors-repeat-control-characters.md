# 925. Commands printed control characters of their input, and the key of a refused URL

**Found by** an independent model tester of access control, on real processes.

**How it showed.** A column name with escape sequences reached the terminal. The error for `--url https://user:KEY@host` quoted the key.

**Cause.** The last handlers of errors printed messages unchanged.

**Fix.** Failures, usage errors and stack traces pass `Tidemark.printError`, which replaces control characters and indents further lines. Replacing line breaks too would have made the lists of ambiguous fields unreadable.
A URL with `@`, or one that does not parse, is not quoted. It costs nothing.

**Remainder.** An independent model tester of clients found three more cases:

- `load --dry-run` printed C1 characters and DEL, which JSON allows in a string, and so did `changes`. Both now write them as JSON escapes, which keeps the value.
- A URL's query was ignored, and printed with every failed request. A URL with a query or a fragment is now refused, and not quoted.
- The error for a misspelt option quoted its value. It now has only the name of the first unmatched argument.

**Tests.** `ErrorOutputTest` and `DocumentOutputTest`.
