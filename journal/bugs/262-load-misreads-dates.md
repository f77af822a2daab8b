# 262. `load` saved other dates than the file had

**Found by** an independent model tester of clients.

**How it showed.** Under `--date-format MM.dd.yyyy`, `1.2.2024` became 1 February. Under `yyyyMMdd`, the JSON number 20240102 became 1970. The cell `202401021030` became 1976.

**Cause.** The built-in formats were the fallback of a pattern that they contradict. JSON numbers and strings in ISO notation bypassed the pattern. Twelve digits counted as epoch milliseconds.

**Fix.** A pattern disables the built-in format with day and month swapped, and applies to the JSON values that the server would misread. Epoch milliseconds need 13 digits.

**Tests.** `DocumentReaderTest.rejectsADateThatOnlyAContradictingFormatReads` and `appliesTheDateFormatToJsonValuesThatTheServerWouldMisread`; the script `clients_load_misreads_dates`.

**Cost.** Cells with epoch milliseconds before September 2001 need the mapping's `format`. A file with both orders needs `--date-order` too.

**Rejected.** Swapping the built-in format instead: the option covers every column, so that would guess.
