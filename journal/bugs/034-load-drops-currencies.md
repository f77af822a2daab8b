# 34. `load` saved `$10` and `€10` as the same number

**Found by** a model reader of the project's documents, and then reproduced on real processes.

**How it showed.** Both became 10, and `50¢` became 50, with exit code 0.

**Cause.** The number format dropped any currency symbol.

**Fix.** A field may have one symbol. Another stops the load if it is in the first rows, and rejects its row later. A value with a
cent sign is no number.

**Tests.** `DocumentReaderTest.acceptsOneCurrencyInAField`; the script `clients_load_replaces_and_drops_currency`.

**Cost.** A column in cents is text.
