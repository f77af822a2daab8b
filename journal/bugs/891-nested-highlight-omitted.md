# 891. Highlights of a `nested` query were omitted

**Found by** an independent model tester of the newer features, on real processes.

**How it showed.** A `highlight` of `*` or `variants.*`, or of a root field without `require_field_match`, returned nothing, with status 200.

**Cause.** The highlighter did not descend into a `nested` query, and its patterns and its field matcher knew only root fields.

**Fix.** All three include nested fields, whose values come from the filtered source. Naming such a field, which got 400, works too. All objects are highlighted, not only the matching ones.

**Test.** `NestedScoreTest.highlightsAsAnObject`.
