# Containers

**Decision:** each pod mounts a directory of its machine's tmpfs at `/dev/shm`, and stays on that machine. No rule of recovery changes.

## The problem

A new container has an empty `/dev/shm`, so it lacks the [acknowledgement marker](restart-witness.md), as after a reboot. With one of three nodes dead, a restart of another then stops reads and writes.

| option | verdict |
| --- | --- |
| An `emptyDir` in memory | Survives a restart of the container, but not the replacement of the pod, as in every rollout. |
| The marker on the data volume | A snapshot rolls both back, which is what the marker exists to detect. A volume at `/dev/shm` [was accepted](bugs/760-disk-passes-as-tmpfs.md). |
| Store the boot id on the disk, and trust the disk if it is unchanged | A volume can be restored without a reboot. |
| `hostIPC`, or the host's whole `/dev/shm` | Works, but exposes the shared memory of other programs. |
| `hostPath` of `/run/tidemark` | Chosen. It needs an init container for its owner. |

The manifest uses the host's network and local volumes. Every node must reach every node of every region, and the marker helps only on the same machine.

## Readiness

| question | rejected | chosen |
| --- | --- | --- |
| When must a node's replicas be current? | Always: a new index or an overload would remove all gateways at once. | Once per process |
| A shard that no node can answer for | Waiting: after a restart of a cut-off region, one lost shard would keep all its gateways unready. | A failed or backfilling replica of it is not awaited. |
| The node's log and relay | Ignoring them: a rollout would stop a second voter. | Awaited, unless the region is stale |

## The test

`operator_container_restart_stops_service.py` starts the tarball in new mount, PID, IPC and UTS namespaces, as user 10001 without capabilities.
