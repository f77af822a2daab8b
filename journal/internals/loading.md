# How `load` reads ambiguous input

## Mappings

An existing index keeps its mappings; values are also converted for the new fields of a rebuild that the region does not serve yet, and only checked for its changed fields. A field that either generation maps as a string keeps its text. Otherwise `load` proposes mappings from the first 10,000 rows, prints them and
creates the index. `--type FIELD=TYPE` sets one field's type, `--mappings FILE` replaces the whole proposal, and
`--shards N` sets the shard count.

| all values of the field, as cells, JSON values or JSON strings | proposed type |
| --- | --- |
| Numbers | `double`, since later rows may have fractions |
| Integers in a field such as `id`, `seller_id` or `sellerId`, or beyond 2^53 | `long`; ids in JSON strings are `keyword` |
| Digits, some with a leading zero, such as postal codes; integers beyond 64 bits | `keyword` |
| Dates; `true` and `false` | `date`; `boolean` |
| JSON objects of `lat` and `lon` | `geo_point` |
| Single words | `keyword` |
| Other strings, and Chinese | `text`, with the sub-field `keyword` |
| Strings of which a tenth are Thai, or Japanese | The same, with the analyzer `thai` or `cjk` |

A field of mixed values, such as the sizes `38`, `40` and `XL`, is text. In these cases `load` stops before it writes, and
asks for `--type`:

- At least 90% of the values have a type, but not all. With that type, the other rows are rejected.
- Numbers may be lists, as `38,40` and `12,305,417` may. One value such as `20,00`, `1,250.50` or `$1,250` settles it.
- The values look like dates of an unknown format.

A row is rejected if it has a fraction in an integer field, an integer that its `double` or `float` field would round, or a value that its `scaled_float` would round by more than four ulps. A cell such as
`01067` or `12E3` stays that text in the `_source` of a numeric field, and JSON numbers keep their notation.

## CSV

| subject | behaviour | option |
| --- | --- | --- |
| Encoding | UTF-8, with or without a byte-order mark. Other text is refused. | `--encoding windows-1252` |
| Delimiter | Comma, semicolon, tab or `\|`, whichever splits the header and most rows. If two do, or the file may be [one column](#ambiguous-files), `load` stops. Any line ending. | `--delimiter` |
| Header | The first row that fills several columns. Titles above it, blank rows and repeated headers are skipped. `size.cm` is a field of the object `size`, and `No.` becomes `No`. | `--columns a,b,c` if there is none |
| Totals | A row of a label such as `Total` and only numbers is rejected. | |
| Quotes | As in RFC 4180. In a TSV row that does not follow it, such as `"Vintage" lamp`, quotes are text. `load` stops at [quotes that may join rows](#ambiguous-files). | `--quotes rfc4180\|literal` |
| Empty cells | Left out of the document, as are `N/A`, `NULL` and `-` in numbers, dates and booleans. Cells are trimmed. | |
| Numbers | `1,234.50`, `1.234,50`, `1 234,5`, `1.2E3`. A currency symbol is dropped, so a field may have only one. `50¢` is no number. | `--decimal-separator point\|comma` |
| Dates | ISO 8601, `2024/01/31`, `31.01.2024`, `31/01/2024`, `1/31/2024`, `31 Jan 2024`, `Jan 31, 2024`, each with an optional time, and the formats of HTTP, JavaScript and `asctime`. A time without an offset is in UTC. `09:00-05:00` or `09:00 -11` may be a time range, so it needs a `T`, seconds or `--date-format`. `01.02.2024` has the day first, unless the option says otherwise. | `--date-order dmy\|mdy`, `--date-format dd.MM.yy` |

The first rows decide each column's format of numbers and dates. If they leave it open, as `1.234` or `01/02/2024` alone
does, `load` stops before it writes and names the line, the value and the option. In a field whose mapping has another
`format` than the default, a value is converted if it has the pattern of `--date-format`, or with `--date-order` if it has day, month and a four-digit year or the `format` has the other order. Any other is sent as it is. A JSON string is converted like a cell only if the server cannot parse it, or would read another date than `--date-format`; under a pattern
of digits, such as `yyyyMMdd`, so is a JSON number. A pattern such as `MM.dd.yyyy` disables the built-in format with day and month swapped, unless `--date-order` names that. A cell of 13 digits is epoch milliseconds.

### Ambiguous files

| file | readings | `load` takes it as |
| --- | --- | --- |
| `size`, `S\|M`, `38\|40` | One column of lists, or a table below a title | A table if the header has the id field or quoted names, or follows a blank line or a `#` comment. Also if a row has a number, in a TSV file, or beside text in a comma file, or in another file that has unquoted commas. Otherwise it stops: pass `--delimiter`, for one column with a character that the file lacks. |
| `1,"Retro desk`, `2,Lamp`, `3,TV 27"` | Three rows with stray quotes, or one row with a cell of three lines | One row if the header is quoted, or if most lines differ from a row: by their cell count, by a space after the delimiter, or by text in place of its numbers. Three rows in a TSV file whose lines have those numbers. Otherwise it stops: pass `--quotes`. |
