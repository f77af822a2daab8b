# 1011. `load` merged rows whose id was a null or a rounded number

**Found by** an independent model tester of clients, on real processes.

**How it showed.** Three rows with the id `NULL`, or `1.23457E+15` from a spreadsheet, became one document, with exit code 0.

**Cause.** Only an empty id was rejected.

**Fix.** Such rows are rejected. In a string field, `NA`, `none` and `-` remain ids. Rows with `_source` are not checked, so every export loads.

**Cost.** A CSV file cannot create the id `NULL`.

**Test.** `SourceConverterTest.rejectsAnIdThatSeveralRowsMayShare`.
