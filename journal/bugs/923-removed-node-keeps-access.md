# 923. A removed node's certificate keeps full access

**Found by** an independent model tester, on real processes.

**How it showed.** A removed node's certificate keeps full access.

**Cause,** by reading. A node accepts any certificate of the cluster's CA, and the topology does not remember removed names.

**Open.** No fix has been tried yet.

**Test.** `security_removed_node_keeps_access`, which is expected to fail.
