# 211. `load` read `09:00 -11` as an instant

**Found by** a model fixer, from a lead.

**How it showed.** The slot `2024-01-31 09:00 -11` was saved as 20:00 UTC, and `load` exited with 0.

**Cause.** After a space, the pattern for time ranges needed the minutes of the end.

**Fix.** Two digits suffice, unless more follow, as in the offset `-1100`.

**Tests.** `DocumentReaderTest.stopsAtATimeSlot`; the script `clients_load_reads_hour_range_as_offset`.

**Cost.** A true offset in that form needs a `T`, seconds or `--date-format`.
