# 4. A deposed leader answers dry runs

**Found by:** an independent model tester of partitions.

**How it showed:** Through a gateway beside a cut-off leader, a dry run missed a saved document that did not fit, and denied
an existing index.

**Cause:** Any log node answered from its own store, at any position.

**Fix:** Each page first commits a barrier as the leader, and waits until the store shows it
(`LeaderService.awaitCurrentStore`). Another node redirects the gateway. `_verify` already demands a confirmed position.

**Tests:** `HomeRoleTest.declinesADryRunWithoutAMajority`; the script `partition_dry_run_reads_deposed_leader`.

**Cost:** One Raft round for each page of 2 MB; not measured. A dry run needs a leader, and always reads its store.
