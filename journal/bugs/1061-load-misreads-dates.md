# 1061. `load` saved compact dates of JSON as 1970, and stopped at one malformed time

**Found by** an independent model tester of clients, as two leads.

**How it showed.** The JSON strings `"20240131"` and `"1706659200"` were saved for a `date` field as epoch milliseconds. The cell `2024-01-31 10:30.5` ended the whole load.

**Cause.** A string that no format read went to the server. The built-in formats allowed a fraction without seconds, which raised the error for an incomplete `--date-format`.

**Fix.** A string of 8 to 10 digits is rejected unless `--date-format` reads it, as in CSV. A fraction needs seconds, so only that row is rejected.

**Numbers, and fields with a `format`.** The first fix left a JSON number such as 20240131, and every value of a field whose `format` includes an epoch. `EpochNumbers` now replaces the rule for strings. It asks the field's own format what the value would mean,
and rejects a compact date that is read as an epoch, 5 to 10 digits that are read as milliseconds, and a time after the year 9999.

**Cost.** A time within four months of 1970-01-01 must be written in ISO 8601, as must the few times of 1976 whose milliseconds spell a date and a time.

**Tests.** `SourceConverterTest.rejectsAJsonStringThatTheServerWouldReadAs1970`, `rejectsAJsonNumberThatTheServerWouldReadAs1970` and `convertsTheCellsOfEveryType`.
