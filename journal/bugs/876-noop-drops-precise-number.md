# 876. A change beyond a double's precision got `noop`

**Found by** an independent model tester of writes, on real processes. The journal had listed it as a lead.

**How it showed.** An update from `9007199254740992.0` to `9007199254740993.0` was confirmed as `noop`, and a `long` field kept the old value. So did a `keyword` field with a long decimal.

**Cause.** `SourceMerger.haveEqualValues` compared Jackson's trees, which hold doubles.

**Fix.** Two numbers are equal only if their literals are. The order of keys, white space and escapes still do not count.

**Rejected.** Comparing `BigDecimal`s, as the report proposed. A `keyword` field indexes `1.5` and `1.50` as different terms, and likewise `0` and `-0`.

**Cost.** An update from `1.5` to `1.50` reports `updated`, and stores that notation.

**Tests.** `PartialUpdateTest.savesAChangeBeyondThePrecisionOfADouble`, `SourceMergerTest.keepsLiteralsAndOrder`, `UpdateShortcutTest`.
