# 1280. During a rebuild, `load` altered the text of a `keyword` field

**Found by** an independent model tester of clients, as a lead.

**How it showed.** While a field was rebuilt from `keyword` to `double`, the cell `1,234.50` was saved as 1234.5, and stayed so after an abort. From `double` to `long`, a fraction passed.

**Cause.** The first mapping with a numeric type chose the conversion, and no other was consulted.

**Fix.** The first mapping that has the field chooses it, and [every generation checks the result](1144-accepts-rounded-copies-and-null-ids.md).

**Cost.** During such a rebuild, home refuses a row whose text the new type cannot parse.

**Test.** `SourceConverterTest.convertsForTheServingGenerationAndChecksForTheTarget`.
