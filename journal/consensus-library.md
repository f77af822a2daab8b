# The consensus library

2027-01-06. **Decision:** Apache Ratis behind `ReplicatedLog`, with the guards below. [log-catch-up.md](log-catch-up.md) has later
changes to the appender.

## The problem
Home needs a Raft log that commits 1,000 batches a second in a few milliseconds, fails over within 1.5 s, and survives old,
empty and corrupt disks.

| option | measured before the project, three JVMs, 600-byte operations | verdict |
| --- | --- | --- |
| Apache Ratis 3.3.0 | p50 2.7 ms at 30,000/s; peak 169,000-182,000/s; failover 0.5-1.1 s; mutual TLS works | Chosen |
| SOFAJRaft 1.4.1 | Peak 88,000-100,000/s; 73 jars; its TLS failed beside Netty 4.2 | Rejected |
| Our own Raft | Not built | It would run in our simulation, but consensus is not the product |

`ReplicatedLog` hides the choice. The price is the list below, and that the Raft layer runs only on real threads.

## What Ratis needed
The first six were reproduced before the project. The last one hung a fault test. The others come from reading its source,
and were not reproduced without their fix.

| behaviour | handling | test |
| --- | --- | --- |
| A linearizable read is stale on a paused, deposed leader | The barrier is an empty entry | `ReplicatedLogTest` |
| An empty or old replica votes at once | `MemberGuard`; see `log-node-restart.md` | `LogRestartTest` |
| The match index never falls | `FollowerAppender` lowers it on an inconsistency | `LogRestartTest` |
| The server closes itself after a pause of 60 s | The threshold is raised; any self-close restarts the server | `LongPauseIT` |
| Retry backoff reaches 5 s | 100 ms | `RatisConfigurationTest` |
| A membership change hangs unless the snapshot notification completes with null | It does, when the log suffices | `LogRestartTest` |
| Temporary directory, every interface, 10 s without elections after a lost majority | Configured | `RatisConfigurationTest` |
| No snapshots or purge unless told | The durable state is reported as a snapshot; `LogRetention` purges | `LogCheckpointTest` |
| With composed appends, a longer resend is acknowledged but not written; without, a resend is acknowledged before the sync | Composition is off, and `MemberGuard` orders the replies | `MemberGuardTest` |
| The addressee of a request is ignored, so a new member would answer for its old id | `MemberGuard` checks it | `MemberGuardTest` |
| A request without a previous entry commits an unmatched index 0 | Its commit index is removed | `MemberGuardTest` |
| The leader checks its majority only while it is idle | `LeaderDuties` checks it on a timer | `ReplicatedLogTest` |
| A request can be appended in a later term than it was made for, or after a refused one | `LeaderTerm` checks term and sequence under Ratis's lock | `ReplicatedLogTest` |
| A snapshot that ends just before the leader's first entry is "already installed" forever | The leader asks for one entry more | none |
| Wake-ups of the appender can be lost; followers learn of a commit only with the next entry or heartbeat | A 10 ms bound on the wait; an immediate heartbeat | none |
| `SegmentedRaftLog.close` deadlocks with its cache eviction thread | `RatisShutdown` stops that thread first, by reflection | `LogFaultSequenceTest`, by chance |
| gRPC waits forever for a connection that it accepts during its shutdown | `RatisShutdown` closes the remaining ones, by reflection | `RatisShutdownTest` |
| After a partition, the connections wait out TCP's retransmission backoff | `ConnectionResetter` replaces them, by reflection | `ReplicatedLogTest` |
| An election locks an adapter instead of the server, and can win after it has ended ([293](bugs/293-election-races-with-vote.md)) | `LockingRoleInfo` starts elections with a locking adapter | `ElectionLockTest` |
| A request's commit index is capped at its last entry | Health uses the members' commit indexes that come with it | none |

The guard is a custom RPC type around gRPC. A server interceptor plus the election pause was the first plan, but a paused
follower that times out becomes a candidate without an election thread, and stays one when it is resumed.

A checkpoint is installed by stopping the server, replacing the state and starting again, not through Ratis's reload. A crash
in the middle of an install has to be handled at start anyway, so this leaves one path.

## Measurements
Three JVMs with 512 MB heaps, 1,000 appends/s of 9,000 bytes, a state machine that does nothing. The machine had 32 cores
and a load average of 60 to 230 from other work, so these are upper bounds from single runs.

- Commit latency on nine cores, once warm: p50 1.2-1.7 ms, p99 7-13 ms. During the first 10 s of cold JVMs, p50 was 0.7-2 s.
  Without reserved cores, p50 was 6-68 ms.
- A wiped node copied a 3 GiB checkpoint in 45 s and had recovered after 60 s, while the leader kept its term. In a later
  run at load 220, a restarted node had not recovered after 90 s. That run kept no log; a repeat with a small checkpoint
  showed that such a restart outlasts the run's 14 s of retention, so it was probably still copying the 3 GiB.
- From SIGKILL or SIGSTOP of the leader to the next commit, with timeouts of 400-600 ms: 0.5-2.6 s in 24 trials, six of them
  over 1.3 s, all among the first four of a run, when the JVMs were cold. A follower checks the silence only once per
  timeout, so the maximum counts twice.
- The same with 400-500 ms, now the default: 0.61-1.01 s in 10 trials, and one election per fault. The machine's load
  differed between the runs, so the narrower range may not explain all of the gain.
- 180 random faults under continuous appends (stop, kill, kill all, isolate, wipe, old disk, corrupt state; three and five
  nodes) caused 52 changes of member id and 88 checkpoint installs, and lost no acknowledged value. The run before it hung
  on the deadlock above.

Wrong guess: dedicated gRPC event loops to save threads. Their quiet period adds 2 s to every close, and so to every
checkpoint install. The shared default starts its threads lazily anyway.
