# 221. Four documented counters are absent until their first increment

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** A new node had no series for store corruptions, Raft failures, received checkpoint bytes or inconsistent replicas. An alert on
an increase therefore misses the first event.

**Cause:** Each was registered where it is incremented.

**Fix:** They are registered when their role starts.

**Tests:** `ApiContractIT`; the script `operator_counters_absent`.

**Cost:** None known.
