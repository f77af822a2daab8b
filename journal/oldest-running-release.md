# The oldest release that may run beside this one

2027-01-10. **Decision:** a rolling upgrade to 0.6.0 starts from 0.5.0 at cluster version 0.5. The data of every release still opens.

## The problem

About 60 branches chose between the behaviour of the cluster versions 0.3, 0.4 and 0.5. Many were on the write path, which was being redesigned.
Two open bugs, [1562](bugs/1562-old-gateway-reads-within-hold.md) and [1590](bugs/1590-emptied-node-spreads-abandoned-restore.md), needed a running node of 0.4.0.

## The design

- A node refuses every peer whose build is below `ClusterVersion.MINIMUM`, and its message names both ways to upgrade.
- A leader raises an older stored catalog in the record that opens its term, so no write runs under the old rules.
- The constants `V0_3` and `V0_4` stay, because they describe stored data: `VersionedDeletes`, `LegacyEpochs`, and the export of an old history.
- `restore` still writes an epoch without a cause into a backup of 0.3.0. The first leader then raises that catalog.

| option | result |
| --- | --- |
| Start each node with 0.5 as its *required* version | Rejected. A node announces that version to its peers. One node of 0.6.0 in an unfinished upgrade would make all nodes of 0.5.0 refuse those of 0.4.0. |
| Refuse old builds locally, and announce only committed versions | Chosen. A node that was upgraded too early isolates only itself, unless it is a log node and is elected: Raft's connections have no version, and its first record halts the log nodes of 0.4.0. |
| Refuse to start on a stored cluster version below 0.5 | Rejected: a node cannot tell a rolling upgrade from a restart of the whole cluster, which must work from every release. |

## Tests

The tests of the old behaviour were deleted, with five scripts that ran two releases together. The tests of old *data* used the old write rules to create it. `SimulatedHome.upgradeFrom` now converts the stored state instead,
and `compressed-sources.zip` holds a segment from the deleted writer of `CompressedSourceFormat`. `AttributeUpdateTest` took cluster version 0.3 as its reference without attribute updates; it now takes a mapping without attributes.
