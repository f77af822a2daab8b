# 195. Small requests end a node, or block its workers

**Found by:** an independent model tester, with about 8,500 mutated requests under a heap of 1 GB.

| how it showed | cause | fix |
| --- | --- | --- |
| A `POST /_aliases` of 300 kB exhausted the heap. | Each of 20,000 actions repeated an index name of 100,000 characters. Only home checked their number, after the message had been encoded. | The gateway checks the number and the name first. |
| `filter_path=**.**. …` occupied workers for over 80 s. | For each property, every suffix of the pattern was hashed and compared. | Consecutive `**` are one, and segments are compared by identity. |
| A dynamic template with a long pattern stalled the writes to other indexes. A long field pattern ignored a search's `timeout`. | The pattern was split again for each value or field. | It is compiled once, and a match then costs what the text does. |

**Rejected:** only ending the transport's encoding at the frame limit. A small request would still allocate that limit, unreserved.

**Tests:** `AliasLimitsTest`, `TemplatePatternTest`, `HttpServerTest.filtersManyPropertiesByRepeatedWildcardSegments`; the script
`stress_small_request_blocks_node`, which alone covers the gateway's call of the check, and field patterns.

**Cost:** An alias action with an index name of over 255 characters gets 400, not 404.
