# 45. Large bulks and pages during a rebuild exhaust a heap of 1 GB

**Found by:** an independent model tester of extreme inputs.

**How it showed:** Eight clients with bulks of 39 MB, and eight with pages of 39 MB and a `terms` aggregation, ended two
nodes in 20 s.

**Cause:** The guess was that the heap's pools overlap. A heap dump showed something else first: of 986 MB, 460 were
responses of index nodes that no pool counted ([46](046-msearch-exhausts-heap.md)), 149 were bulk bodies, and about 120 were
copies in the transport. The pools do overlap too: with all roles, they add up to about 1.8 GB in a heap of 1 GB.

**Fix:** Reserving those responses made the script pass. A harder variant (4 bulk clients, 36 readers and a text field) then
survived, but left up to 930 MB live after full collections. So `HeapPressure` now refuses requests over 64 KiB and large
reads with 429, for 2 s after a full collection that leaves over 70% of the heap in use. The peak was then 737 MB. Each
figure is from one run.

**Tests:** Those of 46, and `HeapPressureTest` for the rule alone; the script `stress_heap_overcommit`.

**Cost:** Under this overload, on five cores, nearly all large pages get 429, and the admitted bulks outlast the script's
client timeout of 20 s.

**Rejected:** Scaling all pools alike to fit 1 GB leaves the gateway no room for a request of the documented size. The heap in use
after a young collection includes old garbage, and would refuse requests on healthy nodes.

## The pools

After that fix, the pools of all roles still fitted only from about 3 GB. Each now has a base size for 1 GB, and grows linearly to its former
size at 4 GB, from where nothing changes. The base sizes add up to 921 MB. Those that decide whether a request is accepted at all are not reduced:
256 MB for HTTP bodies, one permit of 150 MB for large reads, and 64 MB of term numberings, whose overflow counts against `search.max_fetch_bytes`.
Nor are the write receipts.

| MB of 1 GB, with all roles | before | after |
| --- | --- | --- |
| Search cache; term keys and hashes | 256; 48 | 48; 8 |
| Backfill buffers; live buffers; received batches | 205; 128; 31 | 32; 64; 16 |
| Pending, recent and prepared writes; the store's queue | 128, 48, 64; 64 | 64, 32, 16; 24 |
| Raft's cache and index | 64, 102 | 32, 51 |
| Replay cache; points in time | 32; 32 | 16; 16 |

`HeapBudgetTest.poolsOfAllRolesFitEveryHeapFromOneGigabyte` replaces the expected failure. This is arithmetic: no run has filled every pool at once. The
transport's queues are in no pool, so `HeapPressure` stays.

**Cost:** Below 4 GB, caches are smaller, backfills flush more often, writes get 429 earlier, and a follower's Raft log is kept for fewer entries. The
fixed pools shrink on nodes with one role too, because they are constants of the process. Speed was not measured.
