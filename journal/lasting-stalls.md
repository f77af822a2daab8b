# Stalls that lasted until an operator acted

2027-01-08. **Decision:** repairs of the placement never wait for the read point. The point is decided per index, and an
index that cannot answer abstains. A leaving relay hands its register over. A log node is safe to stop only when Raft has
removed it.

## Problem

A review of d27396d on running clusters found seven states that the cluster did not leave by itself. 100,000 simulated
seeds had found none of them: the simulation had no re-seed, drained only relays, brought every node back, and explicitly
excused a region whose point waited at a cutover.

| steps | cause | fix |
| --- | --- | --- |
| Re-seed two indexes of different shard counts | The balancer keyed placements by `beginSeqNo`, which a re-seed makes equal. It committed one index's placement for the other, and every leader then halted on that catalog. | Key by index and generation. A placement that lacks a shard reads as empty and is repaired. An exception in a planner is logged, because nothing has been proposed yet. |
| Kill and drain both holders of the only shard | Moves waited for the point to reach the catalog, and the point for a live shard. | Only balancing waits for the point. |
| Kill the only holder of a new shard at its cutover | The point stayed before the cutover, for every index. | See below. |
| Kill a third relay as a new one becomes a voter | The old voter had stopped, and the new one needed both peers. | See below. |
| Stop a drained log node, and restart the leader | `drained` starts the Raft change. A restarted node must hear every member, which still included the stopped one. | The API reports `draining`, and refuses the removal, until no answering member lists the node. |
| Change every `host` | The stored topology wins over the file, without a message. | The node refuses to start. |
| Let the certificates expire | Open connections survive, so health saw nothing. | The transport records the expiry of every certificate that it has seen. |

Reading the same code showed three more of the kind. A paused rebuild used up the region's budget of copies, so no other
index was repaired. The only replica of a shard held the point for every index while it replayed after a restart. And a
relay that had just started took every node that had not reported yet for dead, so it could move the point past a shard
that was still catching up; it now waits one liveness timeout for the first reports.

## A cutover to a lost shard

| option | result |
| --- | --- |
| Wait, as before | Every index of the region turns stale. |
| Home takes the cutover back | It races with the point, which may have passed it. The generation would go backward. |
| One point per index | A watermark would no longer be one number for the region. |
| Always pass | A region with one index loses its stale answers and gains nothing. |
| **Pass only if another index advances** | Chosen. The index returns 503, exactly as if its holder had died a moment after the cutover. |

The point still waits for a shard that a live node is completing, as in a catch-up or a re-seed. A first version passed
any shard that was still opening. After a restart in the middle of a catch-up, a small index that had finished would then have taken
the point across the gap, and the large one would have lost its stale answers. Such a shard is now passed only in steps of up to 100 ticks.
`models/placement.pml` has both old rules as flags, and each is violated.

## Replacing a relay with any one relay down

The new relay needs a majority of the *old* set to stop accepting points, and only the two peers were ever asked. The
leaving relay is as good a member of that majority. Three simpler versions of its handover lose a published point in
`models/relay_replacement.pml`:

| version | counterexample |
| --- | --- |
| The handover alone, or before the merge of a peer | The leaving relay restarts on an old disk, merges two peers that know nothing, and votes again. |
| Any handed-over register is a floor | The leaving relay has just restarted on an old disk. |
| Every process of the new relay may use it | The new relay votes, restarts empty, and takes the old value again. |

A process knows that it is the first if home has given it a position before the catalog of the change, so a leaf relay now
probes home once. That position is also what a leaf must reach before it counts as ready; before, one that was hours behind
could be made a voter. The chosen rule holds with a restart of the leaving relay (10.7 million states), of a peer (8.2
million) and of the new relay (0.8 million).

What remains: if the leaving relay does not answer, the merge of both peers is used, and a peer that returns on an old disk
at that moment is a second fault.

## Removing a log node

Removing the node from Raft *before* it is marked drained was the first idea. A cancelled drain then races with the
removal, and relays keep a parent that receives no entries. Keeping the order and delaying only what the operator sees has
neither problem, because `drained` cannot be cancelled.
