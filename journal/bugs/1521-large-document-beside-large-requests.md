# 1521. A document at the limit on tokens, beside other large requests, exhausts a heap of 512 MB (open)

**Found by** `stress_all_requests_at_limits`, which sends 32 kinds of request at their documented limits to three nodes, on real processes.

**How it showed.** One document with 1.9 million distinct n-grams in `nested` objects, in an index with two generations, and then one bulk of 100 MB ended two nodes. Each passed alone.

**Cause.** Histograms showed 330 MB for that document, above 105 MB of other objects. The permit of 926 keeps such documents from each other, but no other pool knew of them.

**Fixed part.**
- A buffer releases each Lucene field once it has indexed it. The document's largest sample fell to 273 MB, and is now in its flush.
- A node refuses large requests while such documents take over 15% of its heap (`HeapPressure`).
- A large bulk that is under way answers its remaining items with 429 then, and when a full collection leaves the heap over 70% full. With only the first two changes, the gateway's node still ended, because it had admitted the bulk earlier.

That document and that bulk now pass.

**Cost.** While such a document is indexed, which took about 20 s per generation on four shared cores, requests over 64 KiB and large reads get 429 from its nodes.

**What remains.** With all kinds at once, one node without a gateway still ran out of heap, in the only run. No histogram was taken. Its reads in progress, home's check of the next such document and the compilation of 100,000 synonyms are not stopped.
The document must either wait for those, which stalls the region, or be indexed in parts through the disk. Neither has been tried.

**Tests.** `OversizedBuffersTest.largeRequestsAreRefusedWhileADocumentTakesMuchOfTheHeap`. Only the script covers the release of fields and the end of a bulk. It is expected to fail.

## Without that document

`--no-nested-tokens` ran once, on four cores that other processes shared. No node ended, and no request got 500, but the script failed:

| round | maximum lag | small writes without a response | live heap of the three nodes, MB |
| --- | --- | --- | --- |
| Before | | | 67, 70, 74 |
| 1 | 7.5 s | 9 of 134 | 194, 215, 195 |
| 2 | 1.9 s | 6 of 83 | 223, 212, 248 |

None of this has been analysed. The lag and the missing responses need a run on cores of their own. The heap may hold the catalogs of the changed synonyms, which three bounded caches keep; a leak is not excluded.
