# The whole-cluster simulation

2027-01-06. **Decision:** the real protocol classes run in one thread per seed, beside models of Raft and Lucene. Some faults last, and
progress is demanded during them. The last section dates from 2027-01-08.

## Problem
The channel, the read point, the replicas and the sequencer each had a simulation against a model of their neighbours.
None ran them together, and a process test explores one fault schedule in a minute.

## Decisions
- **Main code, with a command.** In a test directory it could not run from the built jars on other machines.
- **Raft and Lucene are models.** Ratis needs threads, and the replica simulation on real Lucene takes over a second per
  scenario. The in-memory store enforces the rules that Lucene's does (reference counts; only a writer's snapshot can be
  committed), and a replica that fails without an injected disk fault fails the seed.
- **Checkers are called by the events that can violate them,** and not by a scan after each of a seed's 170,000 events.
  They report through the scheduler, because a `CompletableFuture` or a task scope would swallow a thrown error.
- **Each seed enables a random subset of the fault kinds,** so that some seeds pile up a few kinds.
- **Cost.** 600 seeds took 207 s of CPU with the JVM's warm-up and a profiler, on a machine at load 50 or more: 0.35 s
  each. A later run of over 4,000 seeds without the profiler took 693 s, so under 0.18 s each.
  The profile is flat (no method over 9%) and is mostly the protocols' own polling. Four
  seeds in five already use a `timer_scale` of 2 or 3.

## What it found
The first version stopped all faults and demanded convergence. It found one bug in 3,600 seeds. The guess that the
remaining bugs were in safety was wrong: no seed has shown a wrong answer. Healing everything hid the liveness bugs, and
a phase in which one tolerable fault *stays* failed 9 of the first 500 seeds. Seed numbers are those of the day's builds.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 1544, 451 | A region that was cut off served nothing after a power loss (I5). | A register counted as empty until a later write stored a published point. The majority that held a region's first point passed for two empty disks. | The register stores that it has voted before its first vote. |
| 164 | A rebuild never began. | An index node that could send but not receive reported no replicas and counted as live, so its peers left the backfill to it. | A report says whether the node has had a reply from that relay. |
| 138 | A built generation never became active. | The reports of one cut-off relay lacked the other nodes, and restarted the region's 10 s wait for a missing replica. | One timer per reporting relay. |
| 12 | A region stayed stale beside a healthy region. | It reached one log node, which had lost the others. That node answered every poll, so no relay looked for a detour, and writes and probes went only to it. | After 3 s without a leader, relays prefer a source that leads to one, and calls follow that route. |
| 36, 692 | The same, with that fix, and in the third region too. | The current sources no longer retained the relay's position. The stalled one was at exactly that position, so it seemed to continue it and hid the gap. | A source that lags the others counts only while it has records that the relay lacks. |
| 160 | A cutover waited 27 s for a replica on a full disk. | Each reopening made it a live, unfinished replica again, and restarted the wait. | A replica that has failed in this build counts again only when it is current. |
| 797 | A region stayed at its old read point for good. | The end of a catch-up needs two copies. The second replica kept trying to copy from a peer that the relays reached and it did not. | An unresponsive peer is no copy source, so the replica runs its own backfill. |
| 2374 | A region that was cut off lacked a shard after a power loss (I5). | A moved replica replayed from the beginning, committed its first tick, and then not for 5 s. The relays' replay floor could only rise, so they deleted the log after that commit. | The floor follows the replicas down too, and a replica commits as soon as it first holds the point. |

Found by reading: a relay that resumed from a long pause took itself for current for 400 ms, and subscribed to home for
its whole backlog. It now repeats its warm-up and catches up from a peer. After a pause under 5 s its old subscription
is still open, and that much data does cross the WAN twice.

The property tests of the parsers found that a distance such as `1-2km` raised a `NumberFormatException` in place of the
parser's own error.

Two suspected weak spots produced no failure: replicas that hold ticks which the relays have not synced (full and slow
disks), and a catch-up with one replica dead (a lasting fault after an outage).

## What it can see
One rule at a time was removed from the product, and seeds 1 to 100 were run.

| removed rule | failing seeds | reported as |
| --- | --- | --- |
| A lag sample must be covered by the point | 83 | I6 |
| A chunk skips ids that the live stream has written | 35 | I3 |
| Two replies of an exchange must agree | 22 | I4, I5 |
| A replica keeps a commit at the point | 8 | I5, a failed replica |
| A gap during a backfill scans the copied ranges again | 2 | I4 |
| Two empty registers give no floor | 1 | convergence |
| The point waits for every shard of a new generation or index | 1 | I5 |
| Relays keep the log from the replicas' commits | 1 | I5 |
| A backfill is exact only past its highest mark | 0 | Redundant: a chunk is accepted only after the stream has passed its mark. |
| Replies of an older incarnation are discarded | 0 | Too rare; `ExchangeClientTest` scripts it. |

## Bugs of the simulation itself
- With the timeout lowered to 14 s as an experiment, 148 of 2,500 seeds were too slow. Most of those that were traced had lost a
  backfill request silently and waited 30 s. TCP loses a message only by breaking the connection, which fails the call,
  so the simulated network now does that. 1 of 1,000 seeds then exceeded 25 s, by a chain of ordinary delays. A call
  through a forwarder still waits for its timeout.
- A delayed request created an index, or began a manual rebuild, after the check that should have waited for it.
- A region was judged current by a record from before the lasting fault, while its relays still waited at a gap.
- The I5 checker objected to the deletion of a replica that one catalog had dropped and a later one placed again.

## The first run of 100,000 seeds

Seeds 1 to 100,008 on commit `8ae621d`: 60 failed, none with a wrong answer or a falling watermark. All 60 are diagnosed.
A protocol change reshuffles the seeds, so each fix was applied to the old commit and the seeds were replayed there.
[simulation-routes.md](simulation-routes.md) has the 23 that concern routes, registers and the lasting-fault checker.

| seeds | symptom | cause | fix and test |
| --- | --- | --- | --- |
| 25: all 13 without convergence, such as 5544, and 12 without progress, such as 13223 | The read point stood still for good after a catch-up. | A replica was dropped or moved during the outage. The catalog at the old point still placed it, so it stayed open and reported a backfill, but only a placed replica is restored. The end of the catch-up waited for it as the second copy. | Only replicas that the candidate's catalog places are awaited. This change alone passes all 25. `CandidateSelectorTest` |
| 9456, 10038, 15617, 78950, 97873 | "Deleted although the point reads it" | The checker. A node deleted a dropped replica within 0.3 s of a catalog that placed it there again. Another copy served throughout. | See `test-changes.md`. |
| 50598 | The same | The checker. A node that was cut off deleted a superseded generation, which an abort then made the target again. Each shard had another copy. | The same |
| 16044, 58999, 70064, 78468, 89149, 99007 | A region that was cut off served nothing after a power loss. | The checker. In the cluster's first seconds one relay had never voted, and a second lost its disk. | The same, and `ReadPointSimulationTest` |

**Two empty registers.** The third relay cannot tell a peer that never voted from one that held a later point and was
wiped, so silence is the only safe answer. A disk id that the peers store would tell them apart when the relay had been
seen before. It was rejected: an old copy of that disk would then pass for one that never voted, which turns a double fault
that is detected today into a falling watermark. A new region tolerates a lost disk once it is green, like any other.

Reading the traces showed two more bugs, which no seed had hit:

- **Two nodes could each delete a shard because of the other's copy.** A node deleted a replica one second after its view
  had no use for it, however old that view was, and reported the replica until then. After a move and a move back, both
  nodes can hold such a view when the relays fail. A node now first withdraws the replica from its reports. It deletes the
  files only after a view, confirmed by two relays a second later, still has no use for them. `RecoveryTest`
- **A dead new holder stalled the whole region after a gap.** The old holder served the old point, so its shard counted,
  but it never restored itself. It now does while no new holder is live. `RecoveryTest`

The first guess for the 25, that the two-copy rule was too strict, was half right: the rule stays, and it counted the wrong
replicas.

After the fixes, 16,000 seeds were run with extra replica-count changes, outages, aborted rebuilds and power losses. Two
failed, both by the broken pair of `simulation-routes.md`, on a build without that fix.

Another 7,000 with extra kills, outages, partitions and corrupt or slow disks found two more ways in which a shard's only live
replica stalled every index of its region:

- It was before the point, at a position that only a dead relay might have had, and counted as replaying while it waited 10 s
  for that relay. It now reports that it awaits a backfill, and does not count. `RecoveryTest`
- Its node could send but not receive, and counted as live for 2 s. That timeout is now the 0.7 s of a silent node.
  `ReadPointSimulationTest`

## The second run of 100,000 seeds

On commit `f27ba07`, seven failed. Four are in [simulation-routes.md](simulation-routes.md).

| seed | symptom | cause | fix and test |
| --- | --- | --- | --- |
| 21086 | A peer copy could not be decoded. | The copy had the description of a commit from one process, and its file from that node's wiped and restored successor, whose commit ids had started again. **With files of equal names and lengths, the replica would have served the documents of one tick as those of another.** | Requests name the opening of the replica that described the commit. `RecoveryTest` |
| 70019 | A region received nothing more from a log node that had restarted. | The new process accepted the old subscription's id, and then a credit that echoed the old process's clock. The negative round trip closed the pacer's window for good. | An echo from the future is ignored. `FrameSenderTest` |
| 32278 | No replica began its catch-up. | The point survived in the registers, but its catalog on no relay, and an index node delivered no view without it. | The fix for seed 17440. |

## The third run of 100,000 seeds

Seeds 1 to 100,000 on commit `8aa8ae3`: none failed. It took 15 minutes on 40 cores.

## The run after the speed work

Seeds 3540, 5900 and 13547 failed, each with "a region has stopped serving fresh reads". All three replay on `fd18727`.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 3540 | A region that reached only a minority log node left a working detour for it, and stalled. | The log node was 81 records behind relay `ap-2`, but lag was judged only among the reachable log nodes. `ap-2` counted it as healthy, polled no other region and claimed direct access, which outranks its peer's detour. Only the timeout for a silent leader (3 s, 6 s at this seed's timer scale) would have ended that. | A log node that lags behind the region's relays is not healthy. The relay then polls the other regions, whose progress excludes that node. |
| 5900, 13547 | A read was refused 107 and 112 ms after the region counted as current. | A defect of the checker. A partition had ended just as the lasting fault began, and the region counted as current with a lag bound of 2.9 s, of which 2.4 and 2.7 s predated that fault. The bound passed 3 s before the point's next tick. | See [test-changes.md](test-changes.md). |

The first guess for 5900, that a relay was stuck behind its own child, was wrong: the trace shows it receiving from the leader.

A seed replays its scenario only on its own commit. `RelayTreeTest` therefore scripts the case of 3540, and `CandidateSelectorTest` that of 1,481 below; each fails without its fix.
Three scripted versions of the checker's false alarm all passed without its fix, and none was kept.

## Re-seeds, drains and lost nodes

2027-01-08. The simulation had missed every stall in [lasting-stalls.md](lasting-stalls.md). It now starts with up to three indexes and two
spare nodes, re-seeds, drains nodes of every role, and loses nodes for good at a chosen step (`NodeLoss`). A random moment would rarely
fall between a change of the voting set and its merge. A seed takes about 40% more events. With one fix reverted at a time, the first
seed that failed:

| reverted fix | seed | failure |
| --- | --- | --- |
| Placements keyed by index | 4 | I5: a replica that the point reads is deleted. |
| Repairs do not wait for the point | 22 | A dead node is never drained. |
| A lost shard at a cutover stops only its index | 57 | A region is not current. |
| The leaving relay's handover | 99 | The same, after the loss of a relay during a drain |
| `safe_to_stop` waits for Raft | 117 | The same, after the loss of a log node that follows a removal |

It also found three new defects:

| symptom | cause | fix |
| --- | --- | --- |
| A dead node was never drained after a re-seed (2 of 1,000 seeds). | The leader ignored every report of a region until its point had passed the re-seed, which needed the dead node's shard. | Such reports drive placement, but neither flow control nor cutovers. |
| After a one-way cut from home, two relays fed each other for seconds. | The log node missed the end of the subscription and kept sending, and those frames kept it live as a source. | Only the frames of an open subscription count. |
| A new region's first point lacked a shard of a rolled-back generation (seed 1,481). | The point took generation 1 for a new index, whatever its public number. | It compares the public number. |

Seeds 500,001 to 520,000 of the extended simulation on commit `381291d6`: none failed.

## The run after the prefetched commits

2027-01-08. Of seeds 200,001 to 215,000, 12 failed, from two causes. Seeds 201504, 203110, 205060 and 207784 replay on `566bc769`.
All 12 pass with the fixes; that range has not been repeated. Seeds 300,001 to 320,000 then all passed on `f0a33f4b`.

| seeds | symptom | cause | fix and test |
| --- | --- | --- | --- |
| 201504, 203110, 205060 and seven more | I5: a replica deletes its last commit at or before the point. | A prefetch was cancelled while its commit was being stored, and deleted that commit once it was durable. The replica had never reported it, so no point depended on it, but a complete transfer was lost. | Such a copy finishes, as it would if the cancellation came a moment later. `CommitCopyTest` |
| 207784, 214471 | I8: a region's first point lacks a shard of a rolled-back generation. | A defect of the checker. The region's register had reached generation 1 as a new index, at a tick that no gateway or index node saw. A rollback then raised its public number to 3, and the checker took the next tick for a cutover, although the region never switched. | The checker also notes the registers' candidates. `CutoverCheckerTest`; see [test-changes.md](test-changes.md#an-unobserved-first-point). |

Exempting unreported commits from the I5 checker was rejected: the product's fix is one condition, and leaves that checker unchanged.
