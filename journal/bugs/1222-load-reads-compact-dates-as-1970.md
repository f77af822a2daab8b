# 1222. `load` still saved dates without separators as epoch milliseconds

**Found by** an independent model tester of clients, on real processes.

**How it showed.** Under a `format` with `epoch_millis`, the cells `20240131` and `45322` were in 1970. The JSON strings `"202401311030"` and `"20240131103000"` were in 1976 and 2611.

**Cause.** The first fix of 1061 checked only strings of 8 to 10 digits, and only under the default format.

**Fix and cost.** Those of [1061](1061-load-misreads-dates.md).

**Test.** `SourceConverterTest.rejectsAJsonNumberThatTheServerWouldReadAs1970`.
