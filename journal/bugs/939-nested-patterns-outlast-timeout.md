# 939. Field patterns inside `nested` ignore the timeout

**Found by** an independent model tester, on real processes.

**How it showed.** Field patterns inside `nested` ignore the timeout.

**Cause,** by reading. `NestedMapping.checkPattern` scans all definitions for each pattern, without a deadline.

**Open.** No fix has been tried yet.

**Test.** `stress_nested_patterns_outlast_timeout`, which is expected to fail.
