# The first runs on separate machines

2027-01-06. **Decision:** `4b18d80` is the baseline for later measurements. [twenty-million.md](twenty-million.md) supersedes these figures.

## The goal

30,000 saved writes/s and 4,500 searches/s for 5 minutes, on 2 million listings in five regions, with every lag under 3 s,
on about 140 cores. The first commit that does this is the baseline:
**`4b18d80e1c354d900ce5c0ffe58b26e31d36b341`**. The last section has its runs. Of the eleven attempts before it, `284ac28` came closest.

## Every attempt

Steal is the CPU time that the hypervisor gave to other tenants, from `/proc/stat`.

| | cores, shards | result | cause |
| --- | --- | --- | --- |
| 1 | 143, 6 | 25,400 writes/s, lag 16 s | The farthest region's 28 index cores were saturated, with search code still being compiled. |
| 2 | 157, 6 | 26,400 writes/s, lag 7.6 s | Its WAN relay, which was also a gateway, lost 1.4 of 3 cores to steal. |
| 3 | 152, 6 | 27,500 writes/s, lag 2.8 s | Index nodes at 90% of 6 cores. |
| 4 | 162, 6 | 29,400 writes/s for 300 s, lag 2,998 ms, 1.8% refused | One node lost 1.4 of 6 cores. It still had idle cores: each shard's one apply thread was the limit. |
| 5 | 170, 9 | Never started | The build had gained mandatory TLS minutes before, and the script hid the nodes' refusal. |
| 6 | 170, 9 | 30,000 writes/s for 35 s | The leader, at 3.5 of 5 cores, lost up to 1.9. |
| 7 | 195, 9 | 30,000 writes/s for 284 s with lag under 2.6 s, then 4.5 s | One node lost 3.4 of 8 cores. |
| 8 | the same | Stopped after 15 s | The same node, now 4.1 of 8. |
| 9 | that node replaced | Held 60 s | Five nodes lost 1.4 to 2.9 cores. |
| 10 | 12 shards, 200 ms ticks | Held 95 s | Three nodes lost 3.2 to 5.1 of 8 cores. |
| 11 | 204, 12 | 30,028 writes/s for 300 s, none refused; lag 3,326 ms; 2,322 searches refused | One index node lost 2.4 of 8 cores throughout, and the leader 1.3. |

The runs that finished showed no wrong answer. Together they cost about 225 core-hours, over twice what was planned.

## Wrong guesses

- **"Tuned Lucene needs about 200 µs per write, so 140 cores leave a margin."** On these machines a copy of 9 shards costs 320 µs, and
  six copies take 58 cores before any search. The margin on a node was about 2x, and steal reached that.
- **"A larger rig is a safer rig."** Four regions hold one copy, so the slowest of 15 nodes throttles every writer. More
  machines also mean more chances that one is slow within five minutes.
- **"Another run will be luckier."** Steal rose through the morning. Attempts 8 to 10 should not have been made without
  first measuring it on an idle minute of the cluster.

## What we planned next

Make the write cheaper before trying again, because that is the only source of margin. In a profile of an index node that
also searches, merges took 32% of the samples, the flush at each tick 21%, adding documents 10% and searches 34%. The
flush and the first merges pay per term, for segments of a few hundred documents. Searching recent documents from memory
and flushing once a second or less would remove most of both, and take the flush off the shard's serial path.

## The rebuild from home

Three regions, 162 cores, little steal, 30,000 writes/s: 130 s, a maximum lag of 7.5 s, and 28% of the writes refused.
The simulation and the WAN emulator had predicted under 1 s. Two separate things happened.

1. **CPU.** Home's own region backfills over the LAN without a limit. Its nodes went from 3.7 to 6.3 of 8 cores with 0.6
   idle, its lag rose to 1.9 s, and flow control throttled the writers. A nice value gives live threads priority on a
   core, but not over the merges that the backfill causes, and the new generation doubles the live work.
2. **The link.** After home had finished, the distant regions had idle CPU and still stalled. The bulk lane alternated
   between 2 and 22 MB/s on a 25 MB/s link, relays lost their parents every few seconds, and each change replayed.

Not yet tested: these links share their cap equally among the sending hosts, and chunks come from *two* followers, which
would leave the leader's live stream a third (67 Mbit/s) where it needs 105. Also, while writes are throttled the bulk
lane takes the freed capacity, so the controller and flow control push against each other. The emulator has neither
per-host shares nor TCP loss recovery, which is why it showed none of this. The next experiments are one chunk source per
link, a fixed limit of 50 Mbit/s, and a bulk lane that pauses while flow control is limiting writes.

## The kill test on one machine

The first schedule killed the leader, then `au-1` (a relay that also held one copy of shard 1), then `au-3` (the other
copy) when `au-1` had been back for 6 s and was still replaying. The shard had no current copy, so the region answered 503
and its lag reached 14.7 s; no answer was wrong. That is two failures of one shard, which is not promised. The second
schedule moved the third kill to another region and passed at 7,000 writes/s. `test-changes.md` judges it less strict,
because no restarted copy has to serve alone. The strict form, killing `au-3` once its region is green, has not been run.

## After the write path was made cheaper

The [memory segment](memory-segment.md), the [home's write path](write-path-speed.md) and the [search cache](search-speed.md)
came before the next attempt. So the baseline has TLS and much of the speed work; `284ac28` and `dc10eaa` are the commits
without that work. Steal was also lower than in the morning, at most 0.7 cores on a node.

| | commit | result |
| --- | --- | --- |
| 12 | `f27ba07`, 150 cores, 6 shards | 30,239 writes/s, maximum lag 754 ms, but **one search of 1.35 million got 503**, so it does not count. |
| 13 | `4b18d80` | Passed: no failed request, maximum lag 639 ms. |

In attempt 12 the generator stalled for a second and then opened many TLS connections at once. A gateway needed over 500 ms
from taking a read point to reaching the shards, on every retry, and replicas kept a replaced point for only that long. They
keep it for 2 s now, which costs a few bit sets.

The baseline has two bugs that were found later and do not touch the workload: a `terms` query on a number misses documents
that are still in memory, and a peer copy can mix the files of two processes. It is for measuring, not for running.

On one machine the strict kill schedule passed on `4b18d80` at 3,000 writes/s: `au` was green 9 s after `au-1` restarted, and
then lost `au-3`. Only 16 cores were free, and other work shared the caches. The first try, at 4,000 writes/s on cold JVMs and
with builds on the same cores, had lags of up to 18 s without any fault and 3.7 s with the kills; no answer was wrong.

### Rebuilds
| commit | run | result |
| --- | --- | --- |
| `f27ba07` | From home | No write refused, maximum lag 1.3 s. The last 30 of its 135 s had no traffic. |
| `f27ba07` | Local, with an outage of 100 s | 150 to 340 s; lag under 1 s; caught up in 82 s; 5 searches got 429; `verify` clean |
| `8aa8ae3` | From home | **Failed: the farthest region's three 8 GiB disks filled.** Two copies of two generations took 2.8 KB per listing, with merges and pinned commits. The replicas failed and restarted in a loop, each time looked live, and flow control throttled all writers in bursts. That is not fixed. |
| `4c07674` | Both, and an outage, on 24 GiB disks | In the history of `docs/performance.md` |

After the last run the first `verify` said "not clean". The farthest region cut over while it ran, which leaves the old
generation's replicas unverified. We cut its output before reading the states, but the gateway logs an error for each replica
that differs, and its log has none. `verify` should follow a cutover, and does not yet. `bench` had just
found no difference in 5% of that generation's listings, and a second `verify` was clean.

**Wrong guess:** "skipping the live puts of unrequested hashes will make a rebuild fast." The local rebuild went from 150-340 s
to 117-146 s, and the one from home cannot be compared. The nodes stayed saturated: with so few listings, the live
stream replaces the whole index every 80 s.

### Replacing nodes
On `0d5294a`, 15 hosts of 2 or 3 cores in five regions were set up from the tarball by `docs/deployment.md`, with TLS and
keys. A home node with all four roles and a distant one with three were replaced during a 150 s audit: no violation, no failed
read, no write of unknown outcome, and a maximum lag of 0.8 s. The hosts had no running systemd, so the nodes ran the unit's
command as its user; `systemd-analyze verify` accepts the unit.
