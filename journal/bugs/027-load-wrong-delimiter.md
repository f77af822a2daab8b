# 27. `load` split a CSV file at a character that its header lacks

**Found by** an independent model tester of clients and `load`.

**How it showed.** A valid comma file with tabs in its quoted cells, and a semicolon file with decimal commas and two short rows,
were saved garbled, with exit code 0. In a TSV file, two stray quotes swallowed 50 rows.

**Cause.** The delimiter with the most records of one width won, and the real header was then skipped as a title. The check for
enclosed TSV rows compared them with the joined record, not with the header.

**Fix.** `DelimitedSample` finds each delimiter's header. The earlier one wins if the other is one of its rows, or lies inside
one. A later one wins only if it is wider and lacks the other's character, as below a title with a comma. Otherwise `load` asks
for `--delimiter`. Enclosed TSV rows are compared with the header, and a rejected record of several lines names its last line.

**Tests.** Seven tests in `DocumentReaderTest`, from `choosesTheDelimiterOfTheHeaderDespiteShortRows` on; the script
`clients_load_wrong_delimiter`.

**Cost.** Some files that were guessed rightly now need `--delimiter`.

**Tried or considered in vain.** The delimiter of the first line alone is wrong for the title `Prices, January`.
The first fix still read a table as one column if titles outnumbered its sampled rows; `load` now asks there too.

**Stray quotes in one column** are valid RFC 4180, and joined the rows between them. `EnclosedLines` now compares the lines of such a
record with a row. If half of them fit, `load` stops and asks for `--quotes`. The same test keeps the TSV reader from splitting a
real cell with tabs, which it did unnoticed. See `stopsIfTwoQuotesMayEncloseRows`, `readsAMultiLineCellWhoseLinesAreNoRows` and
`clients_load_guesses_ambiguous_table`. A single column with multi-line cells now needs the option. The cell count alone would have refused
addresses such as `12 Main St`, `Springfield, IL`.
