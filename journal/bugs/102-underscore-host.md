# 102. Log nodes on host names with an underscore never elected a leader

**Found by** an independent model tester of upgrades.

**How it showed.** `init` accepted `search_1`, health stayed red, and the log had `Invalid DNS name`.

**Cause.** gRPC dials only what `java.net.URI` takes for a host.

**Fix.** `NodeSpec.checkRaftHost` applies the same test to each new log node: in `init`, in `POST /_cluster/nodes`, and at a start
without a log directory.

**Tests.** `InitCommandTest.namesTheMistakeAndWritesNothing`; the script `upgrade_underscore_host_no_leader`.

**Cost.** An existing log node with such a name still cannot be dialled, and must be replaced.

**Tried or considered in vain.** The check was first in the parser of `cluster.yaml`. That would have kept every node of an
existing cluster with one such host from starting.
