# 1521. A document at the limit on tokens, beside other large requests, exhausts a heap of 512 MB (open)

**Found by** `stress_all_requests_at_limits`, which sends 32 kinds of request at their documented limits to three nodes, on real processes.

**How it showed.** One document with 1.9 million distinct n-grams in `nested` objects, in an index with two generations, and then one bulk of 100 MB ended two nodes. Each passed alone.

**Cause.** Histograms showed 330 MB for that document, above 105 MB of other objects. The permit of 926 keeps such documents from each other, but no other pool knew of them.

**Fixed part.**
- A buffer releases each Lucene field once it has indexed it. The document's largest sample fell to 273 MB, and is now in its flush.
- A node refuses large requests while such documents take over 15% of its heap (`HeapPressure`).
- A large bulk that is under way answers its remaining items with 429 then, and when a full collection leaves the heap over 70% full. With only the first two changes, the gateway's node still ended, because it had admitted the bulk earlier.

That document and that bulk now pass.

With all kinds at once, a node still ran out of heap. Without that document none did, but 15 small writes got no response, and the live heap grew from 70 to 248 MB.

## What heap dumps showed

| holder | size | fix |
| --- | --- | --- |
| A follower's warm-up leader kept its first 64 entries, which nothing took. It also copied and analyzed each large document again. | 53 MB, permanently | Its log discards them, and it skips sources over 64 KiB. |
| Each segment of each tick kept the buffers of the longest source that a search had read. A search kept them for all its segments. | 42 to 59 MB | The buffers of a source over 8 KiB are not reused. |
| An index node parsed any search body without a permit. One search with a million terms, after the large document, ended a node; that dump was lost, so this cause is from reading. | About twelve times the body, by estimate | A body over 256 KiB needs the permit of a large read first. |
| A large read in progress kept its memory until its next allocation. | Not measured | Its deadline checks end it with 429 under heap pressure. |
| The document's term table doubled at 1.4 million terms. | 96 MB, in two arrays | That size fills to 31/32, and stays at 32 MB. |
| The list of the document's fields had one element per value. | 15 MB | It has one per field. |

**Refusals of ordinary requests.** Beside such a document, every request over 64 KiB got 429. Requests now keep 3% of the heap.
And a refused reservation counted until its exception was built, so small requests got 429 with "other requests use [229920193]" of 161 MB. It now never counts.

**The missing responses** were client timeouts. In a run with 12 of them, home had no stable leader for 31 s on starved cores, and the script's timeout equalled `http.write_timeout`.
With 60 s, all 195 small writes got a response, two of them 503.

**The remaining growth** is in bounded caches: after two rounds, a node had 22 MB of schema, about 30 MB of catalogs with the changed synonyms, and about 40 MB of log batches. The dump's total rose from 144 to 151 MB in the second round.

**Cost.** While such a document is indexed, about 20 s per generation on four shared cores, its nodes refuse large reads, and requests beyond 3% of the heap.
Searches with a body over 256 KiB queue for a permit, of which a heap of up to 1 GB has one. A term table with 1.4 to 2 million terms has longer probes; that was not timed.

## The compilation of synonyms

`SynonymMapBuilder` kept five objects for each input. It now keeps flat arrays, and groups the inputs by a sort. A JVM that only compiles 100,000 rules of three words needed a heap of over 96 MB, and passed with 112. It now needs over 48, and passes with 56.
The map is the same, which `SynonymMapBuilderTest` compares with Lucene's. The inputs are now sorted for the validation too; no reliable timing was taken.

**Rejected, by reading: the permit of oversized documents.** A compilation would wait for the document, which takes about 20 s, and longer in a backfill that yields its core. A new leader compiles at its first write, so the writes of every index would wait too.
And a thread that holds the permit must never need a schema that waits for it.

## What remains

No node ended in two complete runs, but the margin is too small to call that fixed: the live heap after a full collection reached 375 MB in the part of the first that was read, and 476 MB in the second, on the node without a gateway. No dump shows that moment.
Those runs precede the smaller compilation of synonyms. The document takes about 180 MB. It and the synonyms are saved data, neither waits for the other, and the compilation is charged to no pool. The pools also add up to more than 512 MB.

The script fails on its lag, which was 2 to 50 s at a load average over 200, and in one run on the growth of the heap between its rounds.

**Tests.** `OversizedBuffersTest`, `ShadowLeaderTest`, `HitRendererTest`, `LargeSearchBodyTest`, `FetchBudgetTest`, `TermTableTest`, `SynonymHeapTest` and `RequestBudgetTest`. Only the script covers the release of fields, the list of fields and the end of a bulk. It is expected to fail.
