# 164. `load` changed codes and time slots, and took wrong ids

**Found by** an independent model tester of clients and `load`.

**How it showed.** With exit code 0, the JSON string `"12E3"` became 12000, `14:00 -16:00` became an instant, the column `ID` was preferred
to `id`, and an `_id` after the first 10,000 rows was dropped.

**Cause.** The fixes of bugs 31 and 149 covered only the notations that had been reported. The id field was chosen once, ignoring case.

**Fix.** A JSON string that the server can parse stays as it is, and so does a cell such as `12E3`. A time range may have a space, and no
offset is below -12:00. The exact name `id` wins, and two inexact ones need `--id-field`. A row that introduces an id or a version is rejected.

**Tests.** Four tests of `DocumentReaderTest`, from `keepsCodesThatLookLikeExponents` on; the script `clients_load_alters_codes_and_ids`.

**Cost.** `2024-01-31 09:00 -05:00` needs `--date-format`, as the form without the space already did. Both may mean nine to five, and the message now says so.
