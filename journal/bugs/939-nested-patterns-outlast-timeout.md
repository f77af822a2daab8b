# 939. Field patterns inside `nested` ignored the timeout

**Found by** an independent model tester, on real processes.

**How it showed.** With 150,000 definitions below a `nested` field, a `multi_match` with 2,000 patterns and `timeout: 100ms` took 16 to 18 s.

**Cause.** `NestedMapping.checkPattern` scanned all definitions for each pattern. No limit counts the objects and unindexed fields there.

**Fix.** It looks the pattern's prefix up in two sorted sets. That costs one more set of paths in each schema.

**Rejected.** A limit on those definitions, which earlier releases accept.

**Tests.** `NestedMappingTest.checksAPatternWithoutAScanOfTheDefinitions`. In `stress_nested_patterns_outlast_timeout`, the search ends after 0.29 s.
