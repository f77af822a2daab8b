# 32. `load` ignored `--date-order`, dropped a time, split an id and refused a header

**Found by** an independent model tester who rechecked other testers' leads.

**How it showed.** `01.02.2024` was 1 February under `mdy`, the pattern `hh:mm` dropped the time, the id `1.0` made a second
document, and the column `No.` got `field [] needs a name`.

**Cause.** Dotted dates counted as unambiguous, an unresolved time as none, and the id was read before the conversion. The header
went into the mappings unchecked.

**Fix.** The option orders dotted dates too. A pattern that leaves the time open stops the load. The id of an integer field is its
converted value. A column with an empty part between dots loses its dots, and `load` says so; other impossible names are reported
with their field.

**Tests.** `DocumentReaderTest`: `appliesTheDateOrderToDottedDates` and the next three; the script
`recheck_load_date_order_and_headers`.

**Cost.** A file with ids such as `1.0` no longer matches the documents that 0.2.0 loaded from it.

**Tried or considered in vain.** Normalizing the ids of a `double` field too would merge `3.1` and `3.10`.
