# 1440. `load` dropped the fields beside a row's `_source`

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** A crawler's rows had their provenance under `_source`. `load` saved only that object, or deleted the id if it was null, and exited with 0.

**Cause.** Any object or null under that key counted as the whole document, as in an export.

**Fix.** Such a row is rejected if it has a key other than its id, its version, a name with a leading underscore, or a part of a hit such as `sort`.

**Test.** `DocumentReaderTest.rejectsARowWithFieldsBesideItsSource`.

**Cost.** A dump with keys of its own beside `_source` must lose them first.
