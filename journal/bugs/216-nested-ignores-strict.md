# 216. A `nested` field accepts scalars, and ignores `strict`

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** `"offers": "a"` and a misspelt field within `offers` were saved. OpenSearch answers 400.

**Cause:** A `nested` field is not indexed, so it was parsed as an object with `enabled: false`.

**Fix:** In indexing version 3, its content is checked against the names and objects of its definition. The first version also refused
an unknown field with the value null, and a blank key without `strict`. An independent model tester found that OpenSearch accepts both.

**Tests:** `IndexingVersionTest.validatesTheStructureOfANestedFieldInVersion3`; the script `search_nested_ignores_strict`.

**Cost:** The first rebuild after the upgrade fails at a stored document that violates this, and names it. A dry run lists them all.

**Rejected:** Checking the values too. That needs a parser for each type, and would refuse definitions with unsupported types in a `nested` field, which
work today. `docs/compatibility.md` lists the difference.
