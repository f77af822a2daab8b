# 231. `ignore_unmapped` takes a field of a dynamic template for absent

**Found by:** an independent model tester of search, as a gap beside the fix of 161.

**How it showed:** `geo_distance` with `ignore_unmapped` matched none of 90 nearby listings, so a `_delete_by_query` with it under `must_not` deleted
100 listings. OpenSearch deleted 10.

**Cause:** The geo queries returned no match before `Schema.resolveField` could refuse the field.

**Fix:** They resolve the field first. To find more of the kind, 24 forms of query, sort and aggregation were sent to both systems for each of 23 paths:
dynamic, nested, disabled, unindexed and stored-only ones. Two more missed values that OpenSearch finds, and now get 400:

- `exists` on a field with `store: true` and neither an index nor doc values.
- A pattern that selects a `nested` field with `include_in_root`. That parameter was refused only in the outermost `nested` object.

**Tests:** `DynamicMappingTest`; the scripts `search_geo_query_ignores_unmapped_field` and `search_rare_names_and_parameters_differ`.

**Cost:** Those requests get 400, also `ignore_unmapped` with `dynamic` omitted, like any other query that names such a field.

**A wrong guess:** `exists` on any `nested` object seemed to differ. Without `include_in_root`, OpenSearch matches nothing either.
