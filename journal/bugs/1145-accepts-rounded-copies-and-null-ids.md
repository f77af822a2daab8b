# 1145. `load` merges rows whose id is `NaN`, `Null`, `#REF!`, or `"NULL"` in NDJSON

**Found by** an independent model tester, on real processes.

**How it showed.** `load` merges rows whose id is `NaN`, `Null`, `#REF!`, or `"NULL"` in NDJSON.

**Cause,** by reading. `NULL_CELLS` has five case-sensitive entries, and applies only to CSV.

**Open.** No fix has been tried yet.

**Test.** `load_accepts_rounded_copies_and_null_ids --ids`, which is expected to fail.
