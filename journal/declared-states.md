# Declared states

## Problem

After many small fixes, several life cycles existed only as combinations of values. A design review listed them:

- A replica reported one of three states, and readers inferred the rest. A prefix of an error string meant a full disk. One fictitious document meant
  the backfill of a gap. `appliedSeqNo == indexId` meant the first step of a replay.
- The rules for what the read point waits for were spread over predicates in three classes. No test compared them with the documented table.
- `ReplicaManager` had two futures and three timestamps per shard, and four booleans per eviction. It retried a deletion by dating the last use in the future.
- `MaxRegister` mixed its messages with twelve mutable fields of the restart rule.

## Decision

| class | states |
| --- | --- |
| `ReplicaStatus.Phase` | `OPENING`, `STREAMING`, `BACKFILLING`, `BACKFILLING_GAP`, `FAILED`, `OUT_OF_SPACE` |
| `ReplicaSlot`, its target | `Retained`, `Obsolete`, `Evicted`, `Discarded` |
| `ReplicaSlot`, its files | `Closed`, `Open`, `Closing`, `Deleting` |
| `Eviction`, in `DiskPressurePolicy` | `Deleting`, `Deleted`, `Abandoned`, `Ended` |
| `RegisterRecovery` | `Unmerged`, `HandedOver`, `Forced`, `Merged` |

Each sealed type has a table of transitions, which `StateMachine` enforces in production too. The reported phase has none: `Replica` derives it for each report, and a relay can miss reports.

`WaitPolicy.decideWait` maps a replica's condition, its age and the region's mode to a decision. `WaitPolicyTest` parses the table in `docs/architecture.md`.
Writing the function showed two cases that the table lacked: a failed replica without the point, and a node that has started and reports no replica yet.
The rules for cutovers and for a second copy concern several replicas at once, and stay in `CandidateSelector`.

`LegacyReplicaStatus` is the only class that reads the sentinel values. It sends the array of 0.3.0, and appends the phase where those values do not determine it.

## Rejected by reasoning

- **Switching the wire form by the cluster version.** Statuses are nested in several messages, whose serializer has no catalog. 0.3.0 ignores the appended element, so no switch is needed.
- **A report at each change of phase.** It would add messages. A change of the group of phases (`State`) still causes one.
- **One state per slot.** A shard can be placed on the node again while its files are being deleted, so the target and the files change independently.
- **A state `Recovered` for the register.** Its bound can come from home before the merge ends, and can fall afterwards. It stays a number beside the state.
- **Deleting the retry after an eviction,** as the review proposed. That changes behaviour.

## Evidence

`simulate --first-seed 1 --seeds 400` prints a fingerprint of every scheduling decision. Other commits lie between the two rows.

| change | events | fingerprint before | fingerprint after |
| --- | --- | --- | --- |
| Phases and `WaitPolicy` | 119,816,332 | `86674b13646c45ca` | `86674b13646c45ca` |
| `ReplicaSlot`, `DiskPressurePolicy` and `RegisterRecovery` | 119,734,373 | `33030e840a801f18` | `33030e840a801f18` |

## Differences that no run showed

- A replica with an empty disk and no tick is `STREAMING` even after it has applied records. The sentinel then made it an opening one, which has no timeout in a catch-up
  ([246](bugs/246-wiped-copy-stalls-other-indexes.md)). This looked like a bug, but a test that sampled the status inside the first step with records found a tick held already.
  That test never reached the case and was dropped.
- The backfill of a gap counts 0 documents before its first chunk, instead of 1. While such a replica is `OPENING`, it does not count as building.

## Not done

`MemberSupervisor` still has its flags. `RegisterWitness` keeps its name, as do `Handover.floorSeqNo` on the wire and `RegisterState.replayFloorSeqNo` on disk.
