# 263. `load` left a field unconverted that its region did not serve yet

**Found by** an independent model tester of clients.

**How it showed.** A rebuild added `price`. Through a region that had not switched, `--decimal-separator comma` saved the text `1.250`, which the other region indexed as 1.25.

**Cause.** `load` knew only the mappings of the served generation.

**Fix.** `GET /{index}/_rebuild/_mapping` adds those of the target generation. They decide for each field whose values the served generation does not parse.

**Tests.** `LoadRetryTest.convertsAFieldThatOnlyTheTargetGenerationMaps`; the script `clients_load_ignores_added_field`.

**Cost.** One route. A gateway of 0.2.0 lacks it, and `load` then uses the served mappings. A cell whose field is mapped only after the load has begun, by that region's catalog, stays text.

**Rejected.** Refusing unmapped columns during a rebuild would stop ordinary loads for hours.
