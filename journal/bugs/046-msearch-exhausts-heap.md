# 46. Four small `_msearch` requests exhaust the gateway's heap

**Found by:** an independent model tester of extreme inputs.

**How it showed:** Four requests of 256 items with `size: 10000`, over 10,000 documents of 4 kB, ended a node with 1 GB.

**Cause:** Only the rendered response was reserved. The nodes' responses, which a round keeps while it waits for its slowest
node, were not. An outstanding hedge also kept a finished round and all its responses reachable.

**Fix:** Each response is reserved against `http.memory_ratio` when it arrives (`OperationLimits`). If it does not fit, its
search or item fails, and returns its memory to the other items. A finished round detaches from its calls. Lookups and
inspections count likewise. `JsonOutput` now reserves as an object grows, which covers the filtered copies of an `_mget`.

**Tests:** `SearchBudgetsTest.failsOnlyTheItemsOfAMultiSearchWhoseResponsesDoNotFit` and
`reservesTheDocumentsOfAMultiGetThatReturnsNoSource`; the script `stress_msearch_exhausts_heap`.

**Cost:** A page counts twice while it is rendered, as it does on the heap, so a burst of large pages gets 429 sooner. Speed
is not measured.

**Rejected:** Running the items one after another: replicas release the read point's readers after two seconds. Reserving
when a round ends misses the responses that wait for a slower node.
