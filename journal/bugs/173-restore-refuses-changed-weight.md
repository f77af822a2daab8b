# 173. `restore` refused a node whose weight had changed

**Found by** an independent model tester of the operator's tools.

**How it showed.** It reported that the backup lacks the node, and advised `--replace-topology`.

**Cause.** It compared the whole entry.

**Fix.** It compares only what cannot change: region, roles and address.

**Tests.** `BackupTest.restoresANodeWhoseWeightHasChanged`; the script `operator_changed_node_entry`.

**Cost.** None.
