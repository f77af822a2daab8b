# 24. One saved document failed a whole export

**Found by** an independent model tester of the operator's procedures.

**How it showed.** An unpaired surrogate escape gave `Input length = 1`, and 100 documents of 600 kB exceeded
`search.max_fetch_bytes`. `1e3` became `1E+3`, which is another keyword.

**Cause.** `export` parsed each source and wrote it again, in pages of a fixed size. `load` rewrote the numbers of every JSON file
in the same way.

**Fix.** `LiteralJson` keeps a source as its text, and each other number in its notation. Only the line breaks between tokens
become spaces. A page that exceeds a limit is halved. `export` and `CertificateAuthority.writeSecret` now also sync the directory
after their rename; that was found by reading, and has no test.

**Tests.** `BackupIT`, `DocumentReaderTest.keepsTheNotationOfJsonNumbers`; the script `operator_export_fails_on_saved_documents`,
which alone covers the page size.

**Cost.** Not measured.

**Tried or considered in vain.** `DecimalNode.serialize` is final, so the notation is kept by a subclass of `BigDecimal`.

**Lead: line breaks.** They do become spaces, but no name or value changes. A raw line break in a string or a name, and a `//` comment, get 400 (six requests to real
processes), so a saved one lies between tokens. Keeping it would need one request for each such row, because a bulk line cannot hold it either.
