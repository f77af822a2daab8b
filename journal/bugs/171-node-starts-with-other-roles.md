# 171. A node started with other roles than the cluster knows

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** A voting relay started without its role `relay`.

**Cause.** The start compared only the address with the stored topology.

**Fix.** It also compares the region and the roles. A node with an empty disk learns of the difference only once it runs; it logs an error, and refuses its next start.

**Tests.** `TopologyGossipTest.refusesToStartAtAnotherAddressThanTheStoredOne`; the script `operator_changed_node_entry`.

**Cost.** A node that 0.2.0 ran with such a file needs its original entry back.
