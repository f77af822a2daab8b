# 31. `load` changed postal codes, time slots, order numbers and large integers

**Found by** an independent model tester of clients and `load`.

**How it showed.** `01067` after row 10,000 became 1067, `31.01.2024 14:00-16:00` became the next morning, `2024-01-15-0002` a
date, and integers above 2^63 were rounded.

**Cause.** Leading zeros were checked only in the proposal. The date formats took any `-NN` for an offset. The check for rounding
covered only 64-bit integers.

**Fix.** Such a code stays text in `_source`, as a JSON string already did. An offset needs a time, and `HH:mm-HH` is no time
unless it follows a `T`. Larger integers are proposed as `keyword`, and rejected in a `double` field.

**Tests.** `DocumentReaderTest`: `keepsALeadingZeroAfterTheSampledRows` and the next two; the script `clients_load_alters_values`.

**Cost.** A cell `01` in a numeric field is now a string in `_source`.

**Tried or considered in vain.** Rejecting leading zeros would leave no way to load the month `01` into an existing integer field.
