# 49. One document makes every search with a `_source` filter spin

**Found by:** an independent model tester of extreme inputs.

**How it showed:** After a write of 580 kB, with 50,000 keys under a key with 20,000 dots, eight searches with `timeout: 1s`
stopped the region's reads.

**Cause:** For each key and pattern, the filter copied and matched every ancestor of the whole path.

**Fix:** `PathMatcher` keeps each pattern's progress, examines only the new key, and drops the patterns that cannot match
below it. The filter checks the deadline, on index nodes and in the gateway's lookups. A pattern in a request body has at
most 4,096 characters, which bounds one step.

**Tests:** `SourceFilterTest.filtersManyKeysUnderALongDottedKeyAndChecksTheDeadline`;
`matchesAPathOrAnAncestorHoweverItIsSplitIntoKeys` passes on both the old and the new filter; the script
`stress_source_filter_ignores_timeout`.

**Cost:** Not measured.

**Rejected:** Counting dots towards the nesting limit leaves the documents that are already saved. A deadline check alone
would fail every search that hits such a document.
