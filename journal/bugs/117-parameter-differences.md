# 117. Small differences from OpenSearch

**Found by:** an independent model tester of the clients.

**How it showed:**
- `include_lower` after `gte` was ignored, and so was `include_upper` after `lt`.
- `include: []` on a number gave no bucket.
- The format `8yyyy` printed `82024`.
- Two trailing blank lines added a search to an `_msearch`.
- `"lte": "Infinity"`, `match` on `_id`, and `collapse` on a field named `boost` got 400.

**Cause:** Each is a rule of OpenSearch's parsers that the generated requests never used.

**Fix:** Each now follows OpenSearch, except that trailing blank lines are ignored, where OpenSearch gives 400. Clearing the
scroll `_all` stays unsupported, and now says so. A mapping strips the prefix 8 of a format from indexing version 3 on
([162](162-synonym-rules-differ.md)); an earlier generation keeps its values until it is rebuilt.

**Tests:** `SearchParametersTest`, `AggregationParametersTest`, `IndexingVersionTest`, and fixed requests of the differential test; the scripts
`search_parameter_differences` and `search_mapping_format_prefix`.

**Cost:** A blank line in place of a search of an `_msearch` now gets 400.
