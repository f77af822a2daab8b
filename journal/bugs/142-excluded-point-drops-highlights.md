# 142. Excluding part of a geo point drops every highlight

**Found by:** an independent model tester of the fixes of searches.

**How it showed:** Under `_source.excludes: ["location.*"]`, no field of a document with a point was highlighted.

**Cause:** A regression from the fix of bug 114. Highlights parse the filtered source, in which the point is malformed, and a
failed parse yields no field.

**Fix:** That parse skips malformed values.

**Tests:** `SearchParametersTest.highlightsADocumentWhosePointTheMappingPartlyExcludes`; the script
`search_excluded_point_drops_highlights`.

**Cost:** None.
