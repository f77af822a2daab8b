# 890. A local day's range was off by an hour where clocks change at midnight

**Found by** an independent model tester of public bug reports, on real processes.

**How it showed.** In America/Santiago, `lte: 2024-04-06` omitted the repeated last hour, and `2024-09-08||/d` included an hour of the next day. OpenSearch does the same.

**Cause.** The end of a day was a local time, which can occur twice, or a day after a start that a gap had moved to 01:00.

**Fix.** A day starts at its first instant, and ends one millisecond before the next. Adding days, weeks, months or years keeps a start a start, and an end an end.

**Test.** `LocalDayRangeTest`, with ten dates in five zones, each in six notations.
