# 913. `load` ignored its date options for a field with a `format`

**Found by** an independent model tester of a shop's use, on real processes.

**How it showed.** `20240131` with `--date-format yyyyMMdd` was indexed as 1970.

**Cause.** Such a field had no converter.

**Fix.** `MappedDateFormats` reads each value that an option describes, and rewrites it as a text that every generation's `format` parses to the same instant, or rejects the row.
Missing values are omitted, and the default format behaves the same whether it is spelled out or not.

Converting every value was considered and dropped: an option for one column would have changed how `01.02.2024` is read in another with the format `MM.dd.yyyy`.

**Cost.** None measured.

**Test.** `SourceConverterTest.appliesTheDateOptionsToAFieldWithAFormat`.
