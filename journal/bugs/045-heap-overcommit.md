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

**Tests:** Those of 46, and `HeapPressureTest` for the rule alone; the script `stress_known_s7_heap_overcommit`.

**Cost:** Under this overload, on five cores, nearly all large pages get 429, and the admitted bulks outlast the script's
client timeout of 20 s.

**Rejected:** Scaling the pools to fit 1 GB leaves the gateway no room for a request of the documented size. The heap in use
after a young collection includes old garbage, and would refuse requests on healthy nodes.

**What remains:** The pools of a node with all roles still fit only from about 3 GB. The refusal reacts to a full collection
and shrinks no cache or indexing buffer, so it does not prove that a smaller heap suffices.
`HeapBudgetTest.poolsOfAllRolesAreExpectedNotToFitOneGigabyte` is the expected failure.
