# 1226. A client could send the internal parameters of `knn`

**Found by** an independent model tester of clients, on real processes.

**How it showed.** A clause with `_neighbors` or `_exact` got 200, the former even with `"vector": "x"`.

**Cause.** A gateway adds these keys for the index nodes, and the parser cannot tell who added them.

**Fix.** The gateway refuses them in a client's body, also inside a clause's filter, before it rewrites any clause. In `_msearch`, only that item fails. It costs one more pass over the parsed body.

**Test.** `InternalNeighborParametersTest`.
