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
One run, with three nodes on five cores of a loaded machine, 512 MB heaps and no optimizing compiler:

| step | result |
| --- | --- |
| Each node restarts, and the next follows once `/_ready` is 200 | Ready after 25 to 30 s, with no health problem; no request failed |
| One node is dead, and a second is killed and restarted with the host's directory | A write was searchable after 13.3 s |
| The same with an empty `/dev/shm` | No service for the 30 s of the check, and a warning; it resumed with the third node |
| A disk at `/dev/shm` | Refused, with a warning |
| All 15,170 saved writes | Present on every node |

**Not tested:** the Dockerfile and the manifest themselves, which no container engine or API server has read; so the init container, the secret's modes, the probe's
settings, the Service and the disruption budget. Also untested: cgroup limits, SELinux, user and time namespaces, pod networks, and several regions.
