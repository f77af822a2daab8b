# 298. Emptied log nodes with an outdated `cluster.yaml` started a new history

**Found by** a model fixer, as the limit of [128](128-new-nodes-found-second-history.md).

**How it showed.** Every log node in an outdated file was emptied while a later one was paused. They created a group, and accepted writes.

**Cause.** Empty nodes created a group once all listed nodes reported empty. The entry of 128 called that unavoidable, because the run equals a first start. It wrongly assumed that a first start has no further input.

**Fix.** Only `tidemark bootstrap`, or `POST /_bootstrap`, creates a group (`GroupBootstrap`). The running node executes or refuses the request at once, and never stores it. `local up` and `demo` send it for a cluster id that they have just generated.

**Tests.** `GroupBootstrapTest`, `LogRecoveryTest.createsAGroupOnlyOnRequestAndOnlyIfEveryNodeIsEmpty`, `BackupIT.reseedsTheRegionsFromAnEmptyHome`; the script `operator_emptied_nodes_with_outdated_config --paused`.

**Cost.** One command at a deployment's first start. Existing and restored clusters need none.

**Rejected.** A flag of `node`, or a setting: it stays in the unit or the file, and applies again after the loss. A token from `init`: it is copied to the hosts again with the configuration. A token in the data directory: a disk image can hold it.

**Limit.** An operator who bootstraps emptied nodes abandons the history, as the command's help says. If all nodes of the outdated file have old disks instead of empty ones, that is the rollback of a majority, which the fault model excludes. They then have
the state of a power loss before the later nodes were added, and must resume. They mark the epoch, so regions keep their history.
