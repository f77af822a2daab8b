# 106. Small broken promises of the HTTP API

**Found by** an independent model tester of clients. A model tester of searches added two forms of `GET /_alias`.

**How it showed.** A pipelined get overtook its `_refresh`. `filter_path` ignored an escaped dot. The numeric id 1.10 found `1.1`.
One request could not both move and create an alias. `GET /_alias` ignored a missing name in a list, `_all` and exclusions.
`_delete_by_query` accepted `slices=xyz`. A rebuild refused the `aliases` of `GET /{index}`. A write in a region that is cut off
waited 3 s.

**Cause.** `Access.READ` stood for both the role and concurrent execution. Ids were read from a tree with doubles. The others were
omissions.

**Fix.** A route now says whether it runs alone. An id with a fraction gets 400. The alias endpoints follow OpenSearch, except
that a removal by pattern gets 400. The two parameters are validated and documented. A rebuild accepts the aliases that the index
has.

**Tests.** `ApiContractIT.acceptsWhatTheClientsSend`; the script `clients_small_api_differences`.

**Cost.** A numeric id such as 1.5 worked, and must now be a string.

**What remains.** The wait of 3 s is bug 72.
