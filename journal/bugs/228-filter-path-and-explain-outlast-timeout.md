# 228. `filter_path` and `_explain` outlast their timeout and their client

**Found by:** an independent model tester, as gaps in the fixes of 52, 188 and 195.

| how it showed | cause | fix |
| --- | --- | --- |
| After five searches with 60,000 buckets and 500 patterns with `**`, a bulk got no response for 20 s. | Filtering checked nothing, and ran on the threads that start bulks. | It stops at a disconnection, or after `search.timeout`. The threads for reads filter a read's response of 64 KiB or more. |
| One `_explain` of 20 MB in 45 nested `bool` queries filled the heaps of two index nodes. | Each level of Lucene's explanation quotes the clauses below it. | The length of the query's text, times its depth, counts as the read's working memory first. |

**Tests:** `HttpServerTest.stopsFilteringAtTheSearchTimeout`, `SearchBudgetsTest.reservesTheDescriptionsOfAnExplanation`; the script `stress_requests_outlast_timeout`.

**Cost:** An `_explain` prints its query once more, and gets 400 if that product exceeds 75 million characters.

**Tried in vain:** Giving every filter `search.timeout`. A search with a timeout of 5 s then took 30 s, so a single search now passes on the time that it has left.
The script `stress_filter_path_outlasts_timeout` alone covers that.
