# 931. Consumers at different positions exhausted a gateway's heap

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** After 400,000 deletes, 200 consumers each requested one page, and the node ended with `OutOfMemoryError`.

**Cause.** A fetch reserved 2 MiB, but rendered all of its batches, 7 to 11 MB, and kept them while it waited for a worker.

**Fix.** The cache holds batches as the relay sent them. A request renders one only when its page needs it, and reserves the heap first. Fetches share cached batches, and keep their reservation until they are read.
Dropping the batches after a full page would have been simpler, but would fetch 1 MiB again for each small page.

**Cost.** In the script's six rounds, 49 to 134 of the 200 requests get 429. The cache also counts the compressed batches.

**Test.** `ChangeCacheMemoryTest`. The old class has another interface, so the test was seen to fail with the reservation and the sharing removed.
