# 243. A null bound of a `range` query differs from OpenSearch

**Found by:** an independent model tester of search, as a lead.

**How it showed:** `{"gte": 1, "gt": null}` kept the lower bound, whereas OpenSearch matched every value. `{"gt": null, "from": 1}` included 1, and OpenSearch did not.

**Cause:** A null counted as an omitted key. In OpenSearch each key overwrites the value and the inclusion of its side.

**Fix:** The keys apply in order. A key after a value of the same side gets 400, now also if it is null.

**Tests:** `AmbiguousNamesTest`; the script `search_rare_names_and_parameters_differ null_bound`.

**Cost:** A program that sends such nulls must omit them.

**Rejected:** Dropping the bound as OpenSearch does. An existing `_delete_by_query` would delete more after the upgrade.
