# 229. Parsing one search exhausts the heap of its gateway

**Found by:** an independent model tester.

| how it showed, in 1 GB | cause | fix |
| --- | --- | --- |
| 300 aggregations of 1,024 date ranges, with a `format` of 1,006 characters | Each default key, of 4 kB, was formatted and kept during the parsing. | A key is formatted when it is written, which counts against the limits of the response. |
| A field name, or a pattern in `stored_fields`, of 54 MB | It was split at each dot or asterisk. | The limit of [218](218-oversized-names-and-settings.md), which had omitted `stored_fields` |

**Tests:** `SearchBudgetsTest.parsesRangesWithoutFormattingTheirKeys` and `refusesLongFieldNamesAndParameters`; the script `stress_search_parsing_exhausts_heap`.

**Cost:** Below another bucket aggregation, a default key is formatted once for each parent bucket; not measured.
