# 266. A repeated local time and an excluding `filter_path` differ from OpenSearch

**Found by:** a model that compared leads of the list with OpenSearch 3.5.

| how it showed | cause | fix |
| --- | --- | --- |
| A `range` from `2024-10-27T01:30` in `Europe/London` matched 4 documents, and 3 in OpenSearch. `date_range`, `missing` and `extended_bounds` differed alike. | The lead named only `Antarctica/Troll`. In both zones OpenSearch takes the occurrence with offset 0, and Tidemark took the earlier one. | Offset 0 is preferred under `time_zone`. Indexed values do not change. |
| `filter_path=-hits.hits._source` kept `"hits": []`. | OpenSearch omits an empty container that an excluding pattern enters. | The rule that kept them is removed. |

**Tests:** `DateFormatTest.prefersOffsetZeroForARepeatedLocalTime`, `HttpServerTest.filtersResponses`; the script `search_repeated_hour_and_filter_path_differ`.

**Cost:** A client with such a filter must accept an absent `hits.hits`.

**Not changed:** An unpaired surrogate in a JSON key gets 400 with the parser's reason, where OpenSearch accepts it. Jackson 3 refuses it, so a replica of 0.2.0 could not
parse such a source. `docs/compatibility.md` lists the difference.
