# 1061. `load` saved compact dates of JSON as 1970, and stopped at one malformed time

**Found by** an independent model tester of clients, as two leads.

**How it showed.** The JSON strings `"20240131"` and `"1706659200"` were saved for a `date` field as epoch milliseconds. The cell `2024-01-31 10:30.5` ended the whole load.

**Cause.** A string that no format read went to the server. The built-in formats allowed a fraction without seconds, which raised the error for an incomplete `--date-format`.

**Fix.** A string of 8 to 10 digits is rejected unless `--date-format` reads it, as in CSV. A fraction needs seconds, so only that row is rejected.

**Remainder.** A JSON number of that size is still taken for epoch milliseconds, because that is the only way to write early 1970 as a number.

**Tests.** `SourceConverterTest.rejectsAJsonStringThatTheServerWouldReadAs1970` and `convertsTheCellsOfEveryType`.

**Expected failure.** `SourceConverterTest.rejectsAJsonNumberThatTheServerWouldReadAs1970` shows the remainder.
