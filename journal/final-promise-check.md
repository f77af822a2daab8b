# The last check of the promises

2027-01-09, on `f29c05cf`. An independent model listed the promises, recorded clients under faults, and checked the record. [The script](final-promise-check.py) adds attribute updates, increments, the change feed and `_verify`
to `history_recorder.py` and `history_checker.py`, which have none of them. Rebuilds, canaries and rollbacks ran beside the faults.

**Found:** [860](bugs/860-old-and-empty-relay-disks.md). The manual's steps after a lost region could lower its watermark. No run lost a saved write.

**The load was small,** 7 to 70 saved writes/s on a few hundred documents. Each cluster shared four cores with its clients, and all but the first saturated them. So those runs judge answers, and not times.

## Runs

| | layout and faults | saved writes | reads | result |
| --- | --- | --- | --- | --- |
| 1 | A home-only log and a region 250 ms away; 5% of messages reordered, 5% duplicated, 1% dropped. The region is cut off for 67 s, past retention. Meanwhile the leader is killed and returns empty. | 8,534 | 2,353 | Passed |
| 2 | 2+2+1. Home flaps 15 times, for 0.5 to 1.6 s. Home moves and moves back, while links flap in one direction. One link is cut. Home is destroyed, and returns cut off and then flapping, with both log disks old and two relays empty. | 2,037 | 2,267 | Passed |
| 3 | Three zones, three unattended replacements of a log node. Twice the successor is killed before its admission, and once another member. The replaced node returns with an old disk. | 5,715 | 1,252 | Passed |
| 4 | 2+2+1. Home is destroyed just after a successor was selected there. Home moves, and the new leader restarts. The old home returns with one current, one old and two empty disks. | 2,158 | 2,977 | **860**; nothing else |
| 5, 6 | The same, 150 ms after the exchange in Raft began, and without the old disk's `relay` directory | 3,077 | 4,918 | No wrong answer; **recovery not shown** |

Runs 4 to 6 reached their time limit before the final comparison of all documents, so only their earlier reads were checked. Run 4 had returned to green.
In run 5 the log node with the old disk had not recovered 31 s after it resumed; in runs 2 and 4 that took 15 to 18 s. The cores were saturated, but a stall is not excluded. Run 6 ended sooner.
In run 2, overload had moved the leadership out of home for most of the first flapping.

## Promises

| promise | check | result |
| --- | --- | --- |
| P1: a saved write is never lost | Each read against the saved writes at its watermark; in runs 1 to 3, every document through every gateway at the end, and `_verify` | Held |
| P1: searchable in 3 s | Run 1 only, at 68 to 93% CPU; the age of the oldest acknowledged write that a read lacked | At most 0.3 s at home, through the leader's death, and 0.6 s in the connected region |
| P1: writes are linearizable, and take effect at most once, before their `timeout` ends | Each result against the write rules and real time; in runs 1 to 3, a counter against its 2,182 saved increments | Held |
| P2: no version falls, and deletes last | Each document in each read | Held, except for 860 |
| P3: a read is exact | Hits, sources, gets, `_msearch` and points in time. Counts and aggregations have only bounds once a write's outcome is unknown, as for most of a run. | Held |
| P3: the watermark never falls; `refresh` and `min_watermark` | Real-time order over a region's gateways | Held, except for 860 |
| P4: `lag_ms` is an upper bound; a stale region answers, says so, and refuses demands | Each read; run 1 has the default of 60 s, and gave 207 stale answers and 8 refusals | Held |
| P5: one generation answers, and its number never falls | Labels, shard counts and contents; 8 to 19 generations in a run | Held |
| A region catches up past retention | Run 1 | Green 6 s after the cut ended |
| Home is destroyed, and writes resume unattended | Runs 4 to 6, with three of six listed log nodes left | After 1.4, 2.0 and 4.5 s, on saturated cores |
| A lost log node is replaced, and returns as a spare | Runs 3 and 4 | Held; writes continued without the successor's zone |
| The feed has each saved change once, in order, and not before searches | One consumer that sends each request to a random gateway; its copy against the saved sources | Held |

## Not checked

- Any lag or outage time under real load, and that a move or a change of leader fails no write.
- TLS, mixed versions, restores, write holds, membership commands other than `add` and `move-home`, and a move of a home-only log.
- Power loss, pauses, clock skew, and full, slow or corrupt disks.
- Previews, a change of mappings at a cutover, scores, and the feed's 410.
- The added checks of the feed and the counter have no planted defects to test them.

## Second reading of six fixes

By reading the code, models and tests; none of those models or tests was run here.

| bug | verdict | remark |
| --- | --- | --- |
| [681](bugs/681-reseed-passes-cutover-for-a-deletion.md) | Right | The code has the model's rule. A discarded catalog only makes the region wait. No assertion changed. |
| [683](bugs/683-empty-replica-rebuilds-built-shard.md) | Right | The wait has no timeout. A peer that has evicted its replica is silent too, but reports it within about 60 s. The test is new. |
| [684](bugs/684-replacement-appears-complete-too-early.md) | Right | Runs 3 to 6 exercise it. `ZonesIT` keeps its limits. The model now assumes that a change keeps a running majority, which it asserted before; `MembershipPlanner` has that guard. During a replacement, `RoutingHomeClient` counts six log nodes, so three look like a minority while no leader is known. |
| [701](bugs/701-crashed-log-node-ignores-fence.md) | Right | The split test keeps every assertion, and adds the write hold's position. |
| [702](bugs/702-export-omits-unflushed-writes.md) | Right, with a limit | `StoredEntryReader` takes any invalid entry of the open segment for a torn tail. A corrupt entry in its middle would end the export without a warning. Another log node's export would have the rest. |
| [780](bugs/780-recover-deletes-new-index.md) | Right | The list is computed before the re-seed, and a region that is behind makes it shorter. The test is new. |

## Also seen

In run 5 a leader stepped down, because Ratis threw `AlreadyClosedException` in its appender to a member that was starting. That cost one election.
In run 3, beside a second cluster on the same cores, the leader's death stopped writes for 7.8 s and three terms.
