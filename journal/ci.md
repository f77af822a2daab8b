# Running every test on one machine

2027-01-06. **Decision:** the tests that limit latency run first, with one fork for 16 cores. The others run with one fork for 8.

## The problem
The first complete run of `.ci/run` failed in a unit test, and nobody knew how long the tests on real processes take
together. All numbers are single runs on one machine with 32 cores.

## CPU is the limit
Four forks of tests on real processes keep 65 to 95% of 32 cores busy. A test starts or restarts 3 to 16 JVMs and ends
before they are warm: in the first 30 s of a run, the JIT compilers had used 168 CPU seconds, about 40% of what the busiest
14 kinds of thread had. So more forks do not help. We kept the optimizing compiler, because the product runs with it.

By mistake eight forks ran together for five minutes, since Failsafe 3.6 ignores `-DskipTests` (use `-DskipITs`). With 140 to
440 runnable threads, no test saw a lost write or a wrong answer, and two exceeded the 3 s limit on lag:

| test | under that overload | other runs |
| --- | --- | --- |
| `AuditIT`, seed 1 | 165 of 11,773 checks late, up to 4.3 s; an index node's warm-up took 9.9 s in place of 2 | passed at a load of 140 |
| `DelayedDeliveryIT`, capped link | 5.7 s | passed beside three other forks |

We read both as CPU starvation, but did not profile them. The weakness of a cold cluster in [audit.md](audit.md) remains.

## The decision
- The classes that limit latency (`AuditIT`, `DelayedDeliveryIT`, `MembershipIT`) have the tag `latency`, and run first with
  one fork for 16 cores. The others run with one fork for 8. No limit, load or seed changed.
- Forks are not pinned to cores: a cluster's start needs more than its share, and a test that waits needs less.
- Reverse alphabetical order starts three of the longest classes early, and ends with short ones.
- Independent modules build concurrently, and the unit tests of `channel`, `home` and `index` use one fork for 8 cores.

## A timeout in `LogFaultSequenceTest`: cause not proven
Under the overload, five log nodes did not all recover within 60 s of a restart. The module had no logger in its tests,
so there is no log. About 90 repetitions of that start, kill and restart under the same load all recovered.

One defect of the harness gives exactly this symptom. It chose each Raft port by binding port 0 and releasing it, and the
server binds later, on another thread. Until then the kernel can assign the port again, and the loser retries forever.
`TestPorts` now reserves ports outside the ephemeral range. A liveness bug in recovery or election is not excluded; if the
timeout recurs, the nodes' logs are now in `home/target/surefire-reports`. Six later runs with other seeds and 12 faults
each, with three and five nodes at a load of about 100 on 32 cores, all passed, and a reading of `LogRecovery` found no state
that waits forever. A Raft server could also hang for 60 s when it was closed while peers dialed it, which a rejoining node does
([disk-faults.md](disk-faults.md)). That fits too, and is fixed, but nothing shows that it was the cause.

Later, 73 runs in four concurrent JVMs at a low priority on a busy machine all passed. With three JVMs on one core, 7 of 12 cases timed out. In six, the JVM was cold: the nodes resumed
after about 30 s, and one log has 163 pre-votes that timed out. In the seventh, a follower copied three checkpoints in a row while the writer continued. So a lack of CPU time alone gives this
symptom, which does not prove that it caused the first one.

## A race in `CatchUpIT`
The next complete run took 21:29 and failed only in this class. One test limits a rebuild to 10 kbit/s, writes ten times
the retention, and requires that the rebuild is still running when it cuts the link. The logs show the backfill ending
after 14 s, just before the 50 writes with `refresh=true` did, so the test's precondition was a race. The limit also
outlived the failure, and two later tests timed out under it, which cost four minutes. The rate is now 2 kbit/s, and is
reset after every test.

## The critical path
In the complete run above, the modules before `cli` took six minutes one after another, the tests that limit latency 2.6,
and the other tests on real processes about nine. `rig` alone took 141 s in one fork, mostly waiting, so it and `gateway`
now also use one fork for 8 cores. Considered and left: more parallel model checks (14 s against 11 s), and starting
`DiskFaultIT` first, which by the classes' times saves about 50 s but needs an order that also changes that of the methods.

## The whole run after the speed work
It took 16 minutes on 32 cores, and two classes failed. Neither test was changed.
- **`StalenessIT`** suspends the live indexing threads. Their pool had grown to four per core and started threads on demand, so
  a new one kept indexing. The pools now start all threads at once.
- **`BackupIT`** wipes home. The log nodes needed 7 s to found the new group, so after 3 s an empty relay of home took the old history
  through another region, and home's own region could not show the new index. An empty relay at home now takes no such
  detour. `RelayTreeTest` now forces the race. The rule cannot be part of the history check: empty peers and log nodes
  that have not started have no history to object with.

## After the simulation grew
The run took about 27 minutes, partly beside other load. `PlantedDefectTest` searched its seeds on one thread for 200 s, and now searches the same seeds
in parallel. The linters and the model checks took about three minutes of the critical path, and now run beside the unit tests. We did not overlap anything
with the tests on real processes, which limit latency.

## An assertion on the order of concurrent items
`ResponseLimitsTest` demanded that the first of 256 items of a multi-search is answered and the last refused. They run concurrently and share one budget, so it failed
once on an idle machine. It now demands that each item is either complete or refused with the limit's name, and that both kinds occur.

`bin/test` also compiled every module twice: the second build saw jars where the first had seen class directories. The first now builds the jars.

Two whole runs then passed in 25 minutes each, both beside a long simulation at low priority. That misses the goal of 20, and no run on an idle machine has been timed.
The tests that limit latency take about five minutes on two forks, and `rig`'s unit tests wait for every other module's.

## Modules that waited for each other
2027-01-10. The run of 0.5.0 took 1,470 s on an idle machine with 32 cores, and 2,072 s where CI runs it. No test, limit or seed changed for the following.

| change | why |
| --- | --- |
| After one build, eight Maven processes run the unit tests at once, with the profile `prebuilt`. | One build tests a module only after its dependencies: `core`, `mapping`, `query`, `channel`, then `home`, `index` and `gateway` on two threads, then `rig`, then `cli`. The stage now lasts as long as its slowest part. |
| The simulations run at a lower priority than the other unit tests. | They use no real clock. Their seeds used to compete on every core with the benchmark's and the emulator's tests. |
| The scripts' lint and the installation of OpenSearch run beside the build. | They took 14 and 15 s before it. |
| The tests on real processes wait for the lint, the models and the previous release's build. | Nothing ensured that those had ended before the tests that limit latency. |
| The other classes on real processes start in the order of `.ci/test-durations.csv`, and keep the order of their methods. | Reverse alphabetical order started `BackupIT`, which had grown to five restores, second to last. |
| Six of the twelve scripts became cases of `ApiRegressionIT` ([ports](replaced-scripts.md#ports-to-one-cluster)). | The others now run in one round on 32 cores. |

The durations in that file began as estimates from reading the classes. After a whole run, `cli/.surefire-functional` has measured ones in the same format.
A dry run of JUnit showed that the eight processes together find all 384 test classes, and showed the order of classes and methods.

Considered and left:
- **Only the first compiler for the nodes of the tests.** It would save the most, but the product runs with both.
- **The scripts beside the unit tests.** That stage has no idle cores.
- **A class archive for the nodes.** Not tried.

## Leaked buffers
Netty now tracks every buffer in the unit tests, and in the nodes of `ApiRegressionIT`. The level is `simple` with a sampling interval of 1, which records only the allocation; `paranoid` records every access.
`BufferLeakExtension` forces a collection after each class. It found no leak in 0.5.0.

## `bin/test --quick`
It runs the same processes after an incremental build, with one fork for four cores, 200 seeds and one audit of 45 s. Its unit tests use only the first compiler: the tests of `gateway` and `index` then took 203 and 290 CPU seconds. With both
compilers they had used 263 and 348 well before their ends. One whole run took 15 minutes and 2,550 CPU seconds on four cores, including 660 s in six cases that failed or stalled until a timeout. No run on eight cores has been timed,
so the goal of five minutes is not shown. By that CPU time it is missed narrowly at best.
