# 97. A restored home elected no leader if a log node was replaced after the backup

**Found by** an independent model tester of the operator's procedures.

**How it showed.** All three restored nodes ran, but two logged that the third did not answer, and writes got 503.

**Cause.** A node's roles share one `Membership`, in which any catalog of another history won. The index role offered that of the
lost history with every view, and it lacks the replaced node, so the log role could not dial it.

**Fix.** The log role's catalog now decides the history of its node's topology. A second mistake of this kind was in the other
nodes: they ignore the gossip of another history, so they could not reach a restored leader that they had seen replaced, and could
not report the mismatch. They now add that topology's log nodes to their own.

**Tests.** Two tests in `TopologyGossipTest`; the scripts `operator_restore_after_node_replacement` and
`operator_reseed_after_node_replacement`. No Spin model has this address book, and no rule of voting changed.

**Cost.** Until the re-seed, the other roles of a restored log node cannot reach nodes that were added after the backup. Export
from another region then.

**Tried or considered in vain.** Letting every node take the restored topology would cut a region off from relays that it has
added since, and so stop its reads before the export.
