# 214. `top_hits` disagrees with its bucket under a fractional `missing`

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** With `missing: 1.5` on an integer field, the `range` bucket `to: 0` had the documents with 0 among its hits. The `terms`
bucket of 2^53 + 1 had no hits. The counts equalled those of OpenSearch.

**Cause:** Since the fix of [13](013-date-range-numeric-bounds.md), such a field is read as doubles. The query for a bucket rounded its bounds back to
integers. The double below 0 is -0.0, which rounds to 0, and above 2^53 several longs share a double.

**Fix:** A binary search finds the integers whose doubles are within the bounds, as it already did for histograms.

**Tests:** `TopHitsTest.returnsTheDocumentsOfIntegersThatAreReadAsDoubles`; the script `search_top_hits_fractional_missing`.

**Cost:** None known.
