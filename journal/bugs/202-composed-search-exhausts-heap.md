# 202. One search with `top_hits` exhausts the heap of its gateway

**Found by:** an independent model tester.

| how it showed, in 1 GB | cause | fix |
| --- | --- | --- |
| 30 `top_hits` in 60,001 buckets, nearly all empty | Each empty result was a tree of its own, which nothing counted. | They share one tree. Each result counts against `search.max_fetch_bytes` and the request's memory. |
| An `inner_hits.name` of 4 MB in 250 groups | The name was repeated in each hit, uncounted. | It counts likewise. |
| A scroll id of 40 MB | Base64 hid its JSON from the reservation for the body. | The decoded JSON is reserved before it is parsed. Closing a scroll does not parse it. |

The id of a point in time was split at every `/`, which could take as much. It now has at most seven parts.

**Tests:** `SearchBudgetsTest.countsTheResultsThatTheGatewayRepeatsInEachBucketOrGroup` and `reservesTheTreeOfAScrollId`; the script
`stress_composed_search_exhausts_heap`.

**Cost:** An empty `top_hits` counts about 85 bytes toward the 50 MB of a response. Speed was not measured.

**Rejected:** Reserving the whole composed response as it is written. Its hits are already reserved 16-fold, so pages that fit today would get 413.
