# 199. An extra hourly bucket where the clocks skip half an hour

**Found by:** the project's list of leads; a model fixer confirmed it against OpenSearch.

**How it showed:** In `Australia/Lord_Howe` on 6 October 2024, `calendar_interval: hour` had a bucket at 02:30. OpenSearch counts its documents at 01:00.

**Cause:** Calendar hours were rounded like `fixed_interval: 1h`, for which OpenSearch does start a bucket at the end of a gap.

**Fix:** A calendar hour continues through such a gap, as it did through an overlap.

**Tests:** `AggregationParametersTest.startsACalendarHourOnlyAtAFullHour`, with OpenSearch's keys for both intervals.

**Cost:** None is known.
