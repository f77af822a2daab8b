# 912. `load` ignored the number format of a `scaled_float`

**Found by** an independent model tester of a shop's use, on real processes.

**How it showed.** With `--decimal-separator comma`, `1.250` was indexed as 1.25.

**Cause.** `ColumnConverter` listed six number types as strings, and sent any other type unconverted.

**Fix.** The mapping parser and the converter now switch over one enum, `FieldType`, without a default, so a new type does not compile without a rule. The same mistake was in four more places:

- `rank_feature` is converted.
- A `float` refuses an integer that it would round, and a `scaled_float` any value between its steps.
- A `geo_point` omits missing values, and refuses a cell in which a decimal comma may separate coordinates.
- A string field refuses a value that its numeric or date sub-field or `copy_to` target would read against an option.

A first version refused unknown types, but a `nested` field may contain them.

**Cost.** Rows that were rounded are now rejected.

**Test.** `SourceConverterTest.convertsTheCellsOfEveryType`.
