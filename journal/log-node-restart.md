# Restarting a log node that may have an old disk

2027-01-06. **Decision:** a restarted log node treats its disk as old, and takes its floors from two rounds with every member.
[restart-witness.md](restart-witness.md) adds the case in which a majority suffices.

## The problem
Raft assumes that a node remembers its votes and acknowledgements. A restored backup, a rolled-back volume or a truncated
log breaks that, and looks like a good disk. With plain Ratis 3.3.0, a replica that returned empty voted at once and 5,000
acknowledged operations were lost.

The starting rule was: hear from a majority that is not recovering, or from every member; never vote at or below the
highest term heard; vote only for a log at least as good as the best heard; treat earlier acknowledgements as void. An
empty node takes a new member id. `models/log_restart.pml` checks it.

## What was wrong with it
I found the first five by reasoning while writing the model, and the model confirmed each. The sixth was a surprise: the
search found it after the code was written.

| defect | counterexample | fix | flag; states to the violation |
| --- | --- | --- | --- |
| A majority is not enough with five nodes | B votes for A, loses the vote, and hears C, D and E, who know nothing of A's term. It votes again in that term, and both candidates win. | Keep the id only after hearing every member | `MAJORITY_ROUND`; 140,783 |
| The term floor covered votes only | B forgets that it voted in term 2, and acknowledges the leader of term 1, which commits an entry that the leader of term 2 lacks. | Refuse leaders below the floor | `NO_APPEND_TERM_FLOOR`; 128,879 |
| The log floor covered votes for others only | B campaigns with its old log, and a lagging node elects it. | Check outgoing vote requests too | `NO_CAMPAIGN_LOG_FLOOR`; 79,259 |
| A fixed log floor can deadlock | B and C hear the leader's unsynced tail. The leader loses power. No log reaches the floor again. | Later rounds may lower it | `NO_FLOOR_REFRESH`; 6,810 |
| A joining node's log can deadlock | Only the joining node holds the tail. It becomes the others' floor, and the joining node cannot be elected. | It reports only its applied position | `NONMEMBER_LOG`; 31,199 |
| One round is not atomic | Five nodes, two rollbacks. B hears C before C votes for A, and hears A after A's disk is rolled back too. B misses a term in which A was elected with B's forgotten vote. | Two consecutive rounds | `ONE_ROUND`; 4,772,458 |

The search also reported a lost entry with three terms. That was a bug in the property: it required a leader of term 2,
elected late, to hold an entry of term 1 that was only committed in term 3.

## Five nodes with one dead
Hearing every member would stop five nodes from tolerating one dead plus one restarting, which is their purpose.

| option | verdict |
| --- | --- |
| Incarnation numbers on every vote and acknowledgement, as the relays have | It needs new fields in Ratis's messages and changes to its counting. |
| Raise the term floor by one | Unsafe: a candidate's term can be any distance above the terms heard. |
| Take a new member id and keep the log | Chosen. The old id has crashed for good, which Raft allows, and the swap was needed for empty disks anyway. |

With three nodes a majority without the restarting node is everyone else, so this path never runs there.

"Earlier acknowledgements are void" needs no mechanism for safety: the leader that holds them is among those heard, so the
log floor covers them. The leader still lowers its match index, or it would never repair the follower.

## What holds

| nodes (may campaign, may restart) | terms | restarts | disk losses | states |
| --- | --- | --- | --- | --- |
| 3 (3, 3) | 2 | 1 | 1 | 480,718 |
| 3 (3, 3) | 3 | 1 | 1 | 5,955,037 |
| 3 (3, 3) | 1 | 3 | 1 | 4,017,790 |
| 3 (2, 3) | 2 | 3 | 1 | 123,294,490 |
| 5 (2, 2) | 2 | 1 | 1 | 16,499,291 |
| 5 (2, 2) | 1 | 2 | 2 | 25,909,819 |

Five nodes with two losses were searched with one term only, so that row checks a single leader and progress, but not the
loss of an entry to a later term. The membership change, the bootstrap and snapshots are not modelled; they have tests.

## Torn tails
The first plan was to treat every corrupt log as empty. But a power loss can tear the last segment on every node at once,
and all would then wait for a leader forever. A truncated log is just an old disk, so the last segment is truncated and
recovered by the rule. Other corruption makes the node empty, and it deletes nothing until a leader exists.

## The other two models
They were rewritten to match the code. The backfill as built compares no versions for live records, and holds
(14,383,469 states with four records and two gaps). The read point as built holds for one disk loss (4,587,251 states with
two ticks), and for two successive losses if both relays recover by the same path. Mixing the paths lost a point: one relay
has home's floor but still a low register, and the next one merges that register. A relay now counts as recovered only once
its register has reached its floor; with that, two losses hold (3,595,807 states), unless one round of a read spans both.
