# The time that a failure costs

2027-01-06. **Decision:** a watchdog starts elections early, followers warm the write path, and WAN connections are primed. Superseded
in part: the 503 for writes in flight by [write-resend.md](write-resend.md), the retries of a read by [read-path.md](read-path.md), "A
slower second copy" by [flow-control.md](flow-control.md), and "Catching up" by [log-catch-up.md](log-catch-up.md).

The target for any one killed or paused node or cut link: lag of at most 2 s, writes resume within 1.5 s, and no search
fails or takes over 250 ms.

## Measurements
One process per role on nine cores of an oversubscribed machine (load 100 on 32 cores), 400 writes/s, 100 searches/s, a
round trip of 80 ms. One fault each; the figures are maximums in ms. Without a fault, lag reached 0.5-1.0 s there.

| fault | write | search | lag | failed searches |
| --- | --- | --- | --- | --- |
| WAN relay killed | < 300 | 144 | 800 | 0 |
| WAN relay paused | < 300 | < 120 | 810 | 0 |
| Index node paused | < 300 | < 120 | < 700 | 0 |
| Index node killed | < 300 | < 120 | 740 | 0 |
| Leader paused | 1,294 | < 120 | 1,640 | 0 |
| Leader killed | 1,565 | 132 | 2,050 | 0 |

The killed leader misses both limits narrowly. The election took 1.07 s, and the first writes of the new leader the rest.
Writes in flight at the old leader get 503 with an unknown outcome.

A second run had three regions, 24 processes on the same cores, and `raft.election_timeout: 300ms`. It was saturated:
without a fault, lag reached 1.0-1.8 s and searches 100-540 ms, so it says nothing about searches.

| fault | election | write | lag |
| --- | --- | --- | --- |
| Link from home to the farthest region cut, twice | | < 200 | about 1,200 |
| Leader killed | 770 | 1,843 | 2,930 |
| Leader paused | | 1,671 | 2,560 |
| Leader killed | 460 | 721 | 1,280 |

The shorter timeout shortened the elections, but the rest varied by more than it gained, so the default stays. A follower
never runs the sequencer or the validation, so a new leader probably spends that time on cold code; this is untested.

The first attempt measured nothing useful. Seventeen cold JVMs saturated the cores with their optimizing compilers for
over a minute, so the runs above use only the first compiler tier. In that attempt a paused leader stopped writes for the
whole pause. That was two faults: the node killed 16 s earlier had not yet recovered its vote.

## A read that only a paused replica could answer
The audit saw 8 of about 200 reads wait 2.0 s and fail, while one node was paused. A busy replica skips ticks, so a
read's tick can exist only on the paused one. The other declined, the read waited 2 s for the paused node, and that was
also its whole budget for retries. Now a read starts again at a newer point as soon as the other replicas have declined.
While the slow node still counts as responsive this happens only once, or a heavy query would multiply.

## Cold index nodes
A new index node used to stall on class loading at its first refresh and its first search. It now indexes 600 documents
and runs 12 searches before it opens a replica, which took 1.7-2.5 s in the runs above. The temporary shard is on disk
rather than in memory, so that the compiler sees the same input classes as later. This moves class loading out of the
serving path; it is far too short to compile anything. With eight nodes on two cores it took 10-20 s, so the replicas wait
at most 3 s for it.

## A slower second copy
Flow control follows each shard's fastest copy, so a slower one could fall behind without bound. Following the slowest
would let one sick node throttle every region. The compromise: a copy that is 10 s behind and still falling back limits
writes to 80% of its own rate until it has caught up, unless it manages less than half of the write rate. In a model with
copies at 55-95% of the offered rate, the backlog stays under 25 s and writes average over 95% of the copy's rate. It has
not been run on real processes. The first version throttled just after a pause, because its sampling window still
contained the pause; a stall now restarts the window. It now starts much later; see [flow-control.md](flow-control.md).

## Where a failed leader's time went

Measured with one process per role, two regions 250 ms apart, 50 single writes/s in an open loop, and the first compiler tier,
on 16 shared cores at a load of 35 to 110. "Elected" is the new leader's `leading term` line, and "resumed" the first
acknowledgement of a write that was sent after the fault. All times are in ms from the signal.

| part | before | cause | change |
| --- | --- | --- | --- |
| Detection | 400 to 1,000, from Ratis's source | A follower sleeps 400 to 500 ms, and only then looks at the silence. A refused campaign starts the wait again. | `LeaderWatchdog` looks every 50 ms. Followers campaign in turn, 100 ms apart, and only if the leader also misses the transport's heartbeats. |
| Pre-vote and vote | 20 warm, up to 300 cold | Followers connect to each other only to campaign. The first connection of a process took 90 to 230 ms, so the second follower campaigned too. | `VoteConnections` keeps them open. |
| First commit of the term | 50 to 130 | | |
| First write | 10 to 60 warm, 150 to 700 cold | A follower has never loaded the sequencer, the validation or the request's decoder. | `LeaderWarmUp` runs 450 writes through a private leader at start. |

Old (`d455522`) and new alternately, three fresh clusters each, at a load of 57 to 77. The new build also had that half
hour's other commits. Each cluster had one kill and then one pause, so every new leader was cold.

| fault | build | elected | resumed | maximum lag |
| --- | --- | --- | --- | --- |
| Killed | old | 723, 939, 739 | 974, 1,248, 933 | 1,119, 1,505, 1,179 |
| Killed | new | 562, 604, 769 | 627, 694, 957 | 888, 845, 1,209 |
| Paused | old | 744, 1,097, 1,081 | 929, 1,341, 1,481 | 1,142, 1,497, 1,694 |
| Paused | new | 569, 578, 570 | 612, 732, 632 | 910, 980, 973 |

Each change by itself. Only the last pair was run alternately, and the load differed between the others:

| build | load | figure |
| --- | --- | --- |
| Old | 108 | Elected after 737 to 1,308, resumed after 796 to 1,769 (6 faults) |
| Watchdog | 37 | Elected after 435 to 1,095 (20 faults). The two slow ones that were traced waited for a connection. |
| And open connections | 101 | Elected after 493 to 744 (8 faults) |
| Without the warm-up | about 100 | From elected to resumed: 516, 358, 188, 95, 234, 148 |
| With it | about 100 | 190, 188, 87, 52, 93, 261. The slowest failover resumed after 1,065. |

**Spurious elections.** Each log node was stopped and continued at random for a third of the time, for 40 s under writes. With
stalls of 20 ms on average (longest 182) and of 60 ms (longest 337), there was no election and no failed write. A whole-process
stall of over 400 ms now always causes an election; before, one of up to 1 s might not.

**Rejected.** A shorter Ratis timeout also shortens the leader's own check of its majority. Ratis's public call to start an
election skips the pre-vote, so a follower that is cut off would depose a healthy leader; the watchdog uses reflection instead.

**Relays and links** needed no change. With three regions, at a load of 37, the farthest region's maximum lag was 536 ms with its
WAN relay killed, 628 ms with it paused, and 1,116 and 1,007 ms with its link to home cut; it was 280 ms without a fault.

Not measured: failover at 30,000 writes/s. The warm-up only loads classes, so a new leader still starts on interpreted code.

## Under load, on separate machines

The third campaign ([fault-campaign.md](fault-campaign.md)) ran at 30,000 writes/s. These are all its seconds with a lag over 2 s in
`bench`'s CSV, matched against the fault, relay and CPU logs.

| seconds | lag, s | cause |
| --- | --- | --- |
| 3-6, 106-110, 244-250, 548-552, 650-654 | 3.2 to 3.7 | A new leader on uncompiled code. It was elected in 0.1 to 0.7 s, but then used 6 to 7 of its 8 cores for 5 s, against 3.5 later. |
| 38-40 | 2.9 | The same, after an election of 1.4 s: the other follower was 500 entries behind. |
| 175, 649-651, 685, 755 | 2.1 to 3.3 | A stream on cold TCP connections, after a relay's or the leader's fault. The first two had both, so two cold starts. |
| 189-190, 250-255 | 2.5 to 3.5 | The WAN copy went back to a relay that had just returned, on cold connections. Its peer let go at the first heartbeat. |
| 176-183, 346-353 | to 7.0 | Beside a leader's fault, writes were sent to a paused gateway. `bench` counts from their scheduled time. |
| 191-192, 256-258 | 2.0 to 2.6 | Acknowledgements of 1.3 to 1.9 s: flow control after those stalls ([flow-control.md](flow-control.md)). |
| 312-316 | 10.8 | The leader was paused while a follower was catching up after a checkpoint. |
| 377-386 | 10.2 | The leader was killed 11 s after a follower's partition of 18 s had ended. The time that it then needed fits a follower that had received almost nothing since, as TCP's retransmission backoff predicts. |

### Cold connections
The WAN emulator is a proxy without slow start, so no local test could show this. `failover-cold-stream.py` delays packets on a
TUN device instead, under the kernel's own BBR. With the real transport on that device, 7.5 MB/s started on connections that had been
idle, 250 ms behind, at a round trip of 250 ms. The longest delay of a frame in ms, three runs each; the least possible is 375:

| build | MTU 1,500 | MTU 60,000, as in the campaign |
| --- | --- | --- |
| Before: one of four connections open | 2,019, 2,020, 2,044 | 1,689, 1,921, 3,039 |
| All four open, receive window raised | 1,539, 1,548, 1,560 | 841, 855, 885 |
| And primed with padding | 459, 475, 537 | 434, 446, 448 |

In the script alone, one run each, four open connections without the raised window gained nothing at the large MTU (2,219), and
padding without it left 817. Only log nodes send padding: between all relays it would be sent just when a detour needs the link. So a
detour through another region still starts in the second row. Padding relies on BBR, which keeps an idle connection's window; CUBIC
forgets it unless `net.ipv4.tcp_slow_start_after_idle` is 0. That was not measured.

The WAN copy now stays with the relay that has it. The first version deadlocked in 3 of 1,000 seeds: a relay whose parent had become
useless no longer saw itself as pulling, while its peers still did and waited for it.

### A cold leader
`ShadowLeader` repeats a follower's first 300,000 real writes. Log nodes and one gateway shared five cores, at 12,000 writes/s, and
the leader was killed. Alternately with and without it:

| | with | without |
| --- | --- | --- |
| CPU seconds of the new leader's workers in the first 3 s | 1.6, 1.0, 1.2 | 2.3, 3.1, 2.9 |
| Slowest write of the first second, ms | 1,343, 793, 952 | 1,290, 1,326, 1,107 |
| Of the second | 679, 43, 155 | 971, 1,289, 741 |
| Of the third | 258, 46, 41 | 630, 707, 555 |
| Writes resumed after, ms | 740, 675, 766 | 744, 775, 730 |

At 20,000 writes/s those cores were saturated before the fault, with either build. Ratis's leader side and the transport are still cold.

Gateways also resent every waiting write, with its body, every 25 ms while there was no leader. In the 7 s without one, the elected
node used 3.5 cores, kernel included, and committed nothing. One write now leaves per 10 ms until a leader answers. Its own gain was not measured.

### Catching up
The first guess was a slow appender. But on one machine a cold follower copied 2,500 entries/s, or 150 MB/s, so the campaign's 310
to 540 were not Ratis's limit. The resent writes explain the periods without a leader at best; the rest is not explained. What
decides when a follower is current is the store's one writer thread. Replaying 1.8 million writes into an empty store, in thousands a second:

| before | write batches built by the encoders | and groups of 16 MiB in a backlog, not 4 |
| --- | --- | --- |
| 135, 116, 136 | 150, 132, 142 | 162, 161, 179 |

Groups of 32 MiB gained nothing more. **That is five times the live rate, not many times more than before.** A second writer would
break the rule that each flush is the state after one entry. A restart also replays up to 30 s of writes that were not flushed.
Not measured alone: the parallel verification of the log, four checkpoint chunks in flight, more encoder threads, and starting the
shadow leader only after the recovery.

In the fourth campaign, before the two changes in the table, a follower was current 16 to 29 s after it had logged its start.
Health is now yellow for that time. A leader that fails meanwhile still stops writes until that follower has the log.

**Rejected: showing the last acknowledged writes without a commit.** They lack a tick, and a tick is a record with a `seq_no`, so only a
leader that commits can add one. Acknowledging at ticks would add up to a tick interval to every write, and would not close the gap:
a leader can die between its acknowledgement and telling anyone of the commit.
