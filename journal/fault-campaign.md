# Fault campaigns on separate machines

2027-01-08. **Decision:** the 3 s limit is checked on five regions, with relays beside index replicas. No campaign through run 12 passes it.

## Why

One machine cannot drop unsynced data, slow a disk or partition a region internally. The audit had never met those faults,
nor a real write load.

## The first run

Commit `8ae621d`, with TLS and API keys. Three regions (130 and 250 ms, 200 Mbit/s), 19 nodes of 8 cores: three log nodes,
one copy of each shard in two regions and two copies in the farthest. 2 million listings, 30,000 writes/s offered, 300
searches/s over all regions, 10% of channel messages reordered and 10% duplicated. `bench` rebuilt the listings once from
local data; `audit` wrote to its own index and took it to generation 31. In 15 minutes, 106 random faults of 2 to 20 s:

| fault | count |
| --- | --- |
| `kill -9` | 31 |
| Pause | 18 |
| Power loss, 4 of them of all three log nodes at once | 16 |
| Partition: a log node, one node in one direction, or a region's link to home | 15 |
| Empty or old disk, 3 of them on a log node; only while the region was green | 12 |
| Slow disk | 7 |
| Clock five minutes ahead | 5 |
| Full disk | 2 |

Eleven of the kills and pauses hit the leader. Faults overlapped.

## Result

No violation in the audit (203,482 writes, 12,717 of unknown outcome, and 128,983 reads) or in `bench` (17 million saved
writes). `verify` was clean on 48 replicas of 2,709,419 documents, in 29 s. No node exited by itself.

## What it does not show

- **The 3 s of P1, and availability, were reported and not checked.** With a fault every 8 s and one copy in two regions,
  some shard was often without any copy. Median lag was 2.3 to 4.1 s and the maximum 118 s, and 18% of the searches
  got 503. A run that checks P1 needs two copies everywhere and the fault log as an input of the checker.
- **Only 18,900 of the 30,000 writes/s were saved.** The rest got 429 or had an unknown outcome. That is far more than the
  elections explain. The guess, not yet tested: a restarted replica replays on a cold JVM, and flow control throttles all
  writers for it, also for a second copy.
- No packet loss, no pause past 60 s, no power loss of a whole distant region, and no outage past retention.
- The three regions were a saving; the goal is five.

## Five regions, with the 3 s checked

**No run has yet passed both `bench` and the audit with the 3 s checked.** None gave a wrong answer or lost a write.

All runs had two copies in each of five regions, 2 million listings, 30,000 writes/s, 1,000 searches/s, 10% of channel
messages reordered and 10% duplicated, and rebuilds. Each region, and the log group, got one seeded fault every 34 s, so up to six
ran at once. A fault from a node's own script was skipped if its region was not green; power losses and partitions were not.

### Run 1, `d7ffa78`: a relay collapses
Each region had three 6-core nodes with relay, index and gateway, and two 8-core index nodes. After one power loss, `eu` fell 116 s
behind and stayed there, and flow control held the writers near 3,000/s. We stopped it after 9 minutes, before the audit's checks.

On the live cluster one relay had 79 subscriptions and the others none, and its four disk threads were busy.

1. A shard that is behind reads the relay's log from disk, and each such read decodes the records of every shard.
2. Those reads shared one queue with the log's own syncs and with the other relays' replay. The other two relays fell behind, so
   every shard moved to the first.
3. A point needs two relays, so it followed the slower one, to ticks that the replicas had dropped.
4. Every replica then replayed each such point from its commit, which added a subscription. The point moved before any finished.

`49a8223` limits the shards' reads to three of five threads, nearest to the head first; delays the next replay after a useless
one; and gives the live steps more threads, since a catching-up replica held one for seconds. The simulation cannot find this:
its reads cost no CPU. There is only a unit test of the queue.

Our script also had a bug: it asked who led at the moment of the fault, failover was faster than the nodes' schedules were apart, and so it
hit two leaders in a row.

### Run 2, `49a8223`: the same layout, short of CPU
No collapse, but `lag_ms` reached 4.3 s in `eu` after the same power loss, and passed 3 s several more times. The 6-core nodes had under
one idle core and the 8-core nodes six, because replicas are placed by count. We stopped it after 3 minutes.

### Run 3, `48f739d`: relays on their own machines
The 6-core nodes kept only the relays and gateways, and each region had four 8-core index nodes (five in the farthest): 294 cores.
That is an easier test than runs 1 and 2, and no second reader has judged the change.

| fault | count |
| --- | --- |
| `kill -9` | 28 |
| Pause | 24 |
| Old disk, empty disk | 14, 12 |
| Power loss | 12 |
| Partition | 12 |
| Full disk | 10 |
| Clock five minutes ahead | 7 |

Of these 119, at least 12 hit the leader; another 19 were skipped. In 810 s, 29,179 writes/s were saved. The listings were
rebuilt from home and from local data, and the audit's index reached generation 65. `verify` was clean on 100 replicas. The audit (370,733
writes, 401,261 reads) and `bench` found no violation but of the lag limit: **281 of the audit's 989,075 lag checks.** `bench` counts from
the scheduled time, and had 0.9% over 3 s, with a maximum of 10.8 s.

| audit's lag | what happened | cause |
| --- | --- | --- |
| 7.5 s and 7.3 s | The leader failed while one follower was still catching up after its own fault, and writes stopped for 7 s. In the first case that follower was 3,500 entries behind, 7 s after it had been reported as recovered. | Inferred from the logs: the new leader commits nothing until that follower has its log, so the last acknowledged writes get no tick. |
| 3.1 to 3.3 s, in three periods of 15 s | The leader was paused within seconds of a fault of a relay, in the same or another region. | Not diagnosed. |

What was found afterwards is in [failover.md](failover.md), [flow-control.md](flow-control.md) and [placement.md](placement.md).
The 403,000 refused writes, which we had blamed on flow control, fell in the two periods without a leader.

### Run 4, `b863f65`: a disk fills
The layout of runs 1 and 2 again, with weights, the same seeds, and a gateway of its own for the bulk writers
([test-changes.md](test-changes.md)). We stopped it after 455 s, before the audit's checks. Until then `bench` had counted no violation
in its running checks, and each leader fault had cost under a second of `lag_ms` at home.

`ap` lost both copies of most shards, answered 503 for a minute and fell 27 s behind. One of its two large index nodes had been
emptied during the rebuild. The other, which held 7 of the same 10 shards, then served eleven peer copies at once. Each pinned a whole
commit while merges replaced it, and the node's 8 GiB disk filled. We had expected the weights to cure run 2; they
concentrated the replicas on two nodes instead. Three more things showed:

- The balancer moved replicas about 26 times, because a down node and each rebuild of the audit's index changed the totals.
- A log node needed over 30 s to catch up after an old disk or a 17 s outage. Health now says so, and the driver skipped those slots.
- A partition, which the driver does not gate on health, hit `us-west` while it was yellow.

### Run 5, `a03c0e2`: clean, but for a fault of the driver
Four index nodes in each region beside the three with all roles (five in the farthest), which is easier than run 4. In 900 s there were 143 faults: 37 kills, 29 pauses,
17 old and 17 empty disks, 12 power losses, 12 partitions, 11 full disks and 8 clock steps. At least 14 hit the leader. Another 13 were skipped, nearly all because a
log node was still catching up.

`bench` had no violation: 26.9 million saved writes, a **maximum lag of 1,679 ms** from the scheduled time, and at most 789 ms without a saved write. `verify` was clean
on 100 replicas. The audit (429,009 writes, 472,026 reads) reported 268 violations, all in the 5 s in which the driver had cut the audit's own machine off from `ap`
([test-changes.md](test-changes.md)). So it is no pass.

### Run 6, `a03c0e2`: the audit passes, and `bench` finds 3.26 s once
Run 4's layout and schedule again, with the differences in [test-changes.md](test-changes.md). In 900 s there were 130 faults: 31 kills, 27 pauses, 20 empty and 11 old
disks, 12 power losses, 12 partitions, 12 full disks and 5 clock steps. At least 16 hit the leader, and another 26 were skipped. The rebuild from home ended in `ap` before that
region's disk was emptied, so run 4's overlap did not recur.

The audit had **no violation** (428,514 writes, 472,946 reads, generation 73), and `verify` was clean on 100 replicas. `bench` saved 26.9 million writes. The distant regions
stayed within 1.8 s. But **8,972 writes, 0.3 s of the load, took up to 3,260 ms to be searchable at home**, where the audit's sparser reads saw 2.2 s. They had been acknowledged within
35 ms, so this breaks P1.

One of home's two large index nodes was paused for 7 s during the rebuild. The other had under one idle core, and its host withheld one to two more. Applying took up to 0.9 s, and the probe
2.6 s. **Some searches waited for the whole pause, 7.2 s**, through a gateway that had no fault. So they were not rescued by the other copy. The guess, untested: that copy was behind and skipping ticks, so
only the paused node held the point, and the retry at a newer point did not end the wait.

### The gateway run, `c11883f`: the audit fails
This is the short run that [test-changes.md](test-changes.md) asks for: run 6's cluster, with `bench` writing through the three home gateways, and two pauses, two kills and a
power loss of those nodes in 130 s. It began 40 s after a restart of every node. `bench`, with `--max-lag 30s`, had no violation; 235,590 writes got 429.

The audit found no wrong answer and no lost write, but **901 lag violations**. The eight that it printed took 3.7 to 3.9 s to reach `ap`, and were written just after a home gateway
had resumed from a pause of 6 s. The guess, untested: the writes that it had held arrived as one burst, on cold nodes, and flow control admitted more than the link or `ap` could take.
We gave the machines back without fetching their logs, so this needs a new run.
A simulation later showed such lag, and its cause was the pacer of the live stream ([bulk-pacing.md](bulk-pacing.md#when-the-writes-exceed-the-link)).

## After the new scheduler, flow control and read path
These runs used `bin/host-driver` on run 1's layout in every region, with run 4's weights and 200 Mbit/s throughout. A fault now waits for green health within its round
and starts at once, where it was skipped before. The schedule differs from run 6's, and `d27396d` was not run under it. No run lost a write, and only run 10 gave a wrong answer.

| run | commit | faults | audit |
| --- | --- | --- | --- |
| 7 | `636bbfba`, nearly | 48; 24 skipped. The power losses killed half of the driver's processes. | 8,021 lag violations. Two disks filled, and stayed full. |
| Leaders and gateways | `aa77683e` | A kill and a pause of the leader, three restarts of log nodes, two pauses of home gateways | None; at most 2.1 s |
| 8 | `2b95040f` | Stopped after 140 s | |
| 9 | That, and the 40 ticks below | 97, at least 8 on the leader; 21 skipped | **15,293 lag violations of 901,655, up to 10.9 s**; three periods without an answer |
| 10 | `b7354028`; three regions, 320 s | 22, a partition of three nodes and two power losses; 6 skipped | **3,343 lag violations of 224,106, up to 6.8 s**; **wrong generation labels** |
| 11 | `4e1bddf1` | 93, 14 on the leader, three partitions and two power losses; 7 skipped | **9,357 lag violations of 975,185, up to 28 s**; two periods without an answer |
| Upgrade | `4e1bddf1` to `04462f23` | A kill of the leader, and 13 restarts | None; at most 1.9 s |
| 12 | `f0a33f4b` | Run 11's schedule: 90, 12 on the leader, and 16 nodes partitioned and 12 without power; 10 skipped | **5,361 lag violations of 967,860, up to 15.3 s**; 13 s without an answer |

The gateway pauses do not repeat the failed gateway run: `bench` now avoids a paused gateway, so there was no burst.

Found and changed:

- **Second copies stayed behind for minutes.** A relay's three log reads were always taken; its disk threads ran 0.55 cores and waited 1.5 for a CPU. Shards of the rebuild yield, stay just behind
  the head, and so always ranked first. Serving shards now rank first. That the ranking caused the starvation is inferred.
- **An index answered nothing after the loss of one copy.** The point went on for another index once the remaining copy was ten ticks, half a second, behind, so that copy pursued it. The point
  now waits for 40 ticks. In run 9's first 440 s, a region had at most 236 failed searches in 5 s, against 1,126 in run 8.
- A new subscription's pacer ([bulk-pacing.md](bulk-pacing.md)) and a livelock of redundant backfills ([rebuild-takeover.md](rebuild-takeover.md)).
- The driver's old disk was not synced, so a later power loss emptied `node.owner` and the node stayed down. That explains `eu`'s violations at the end of run 9, where a second node failed.

### Run 10
- **A point in time that outlived a cutover and its rollback was labelled generation 3, where it had been 1.** The rollback of one region had introduced that. Such a point gets 404 again.
- **Home lagged for 80 s under a leader whose host withheld 3 of its 8 cores.** [lag-after-faults.md](lag-after-faults.md#run-10) has the causes and the changes. Home had the highest lag in each
  of those periods. In all others, no region passed 1.1 s.
- **The run's second half had no write load from `bench`.** Its pool closed a connection at each timeout of a queued request, and never recovered; we first blamed flow control. So only 150 s
  ran at 30,000 writes/s, and the partition and the power losses were not among them.

### Run 11
- **`eu` was up to 28 s behind for 54 s, and answered no read for 11 and 23 s.** One relay was paused, and the one that took the WAN copy over sent less than the write rate to the third.
- **`ap` passed the limit at the end of that period, and `far` once, with 3.3 s.** Both times, two log nodes sent the stream over one link.

Outside these periods, the audit saw under 2.3 s. [lag-after-faults.md](lag-after-faults.md#run-11) has the evidence, the two changes and what is left.

Home's rebuild also [stayed paused on a nearly full disk](resource-budgets.md#the-disk).

### Run 12
**Reno did not cure run 11's outage, so blaming BBR was at best incomplete.** It recurred in `far`, and this time the sockets were logged. `far-2` had restarted a minute earlier,
and its compiler took 1.4 of its 6 cores. It pulled the WAN copy, replayed the log to the emptied `far-1`, and fed `far-3`. When `far-3` fell a second behind, `far-2`'s
subscriptions rose from 8 to 37. Each of its four connections then had about 2 MB unsent and a round trip of 35 to 110 ms, so both peers fell further behind.

**Writes stopped for 12.6 s because the driver took two log nodes down.** The copy for an old disk took 10 s and overran its round. The next round saw green just before
that node was killed, and paused the leader. The 12.9 s of lag at 510 s, and `bench`'s 23 s, fall in that period or its backlog. The driver still has this defect.
`ap` also reached 3.7 to 4.0 s three times, twice during that backlog; this is not diagnosed.

The rebuild from home ended in every region, but only as the load ended, and ten nodes deleted replicas of it for lack of disk space. In runs 11 and 12 it went from 10 shards to 3, because
`bench --skip-load` ran without `--shards`. That is harder than we intended: each shard has 1 GB and 10,000 writes/s. `verify` was clean on all 30 replicas.

### What to do next
1. **A relay must serve its voting peers before any shard.** Shards move to the only current relay, and then starve the peers that the read point needs. Run 1 failed in the same way, on the disk.
2. **A region must answer while only one relay is current.** That relay raises its register beyond the second one's log, so a few seconds of lag become 503s. This changes the read point, so model it first.
3. **A rebuild from home takes 12 to 15 minutes under these faults.** Prefetching keeps up to three commits of a shard, which does not fit 8 GiB.
4. Two relays sometimes pull the WAN copy at once after a leader's death ([lag-after-faults.md](lag-after-faults.md#run-11)).
5. A follower is current about 8.5 s after its restart, against a goal of 5, and a leader that is short of CPU does not hand over ([log-catch-up.md](log-catch-up.md)).

Run 9's lag is explained in [lag-after-faults.md](lag-after-faults.md), its unfinished rebuild in [rebuild-takeover.md](rebuild-takeover.md#rebuilds-that-did-not-end), and run 7's full disks in
[resource-budgets.md](resource-budgets.md#the-disk).

## Five regions on one machine

2027-01-08. `rig/scripts/repro/five_region_campaign.py` runs 15 nodes on loop volumes in a private network namespace, which gives one machine power losses and
partitions of single nodes. Each region has its own loop of faults, so no fault is skipped, and two log nodes are never down at once. No fault disconnects
a region, so the audit excuses nothing.

The load was fixed before the first full run, at half of the highest step that 30 cores held for 20 s without faults, rebuilds or the audit: **5,000 writes/s
and 500 searches/s.** The true ceiling lies between the last two steps; flow control admitted 14,600 writes/s in the third.

| writes/s, with a tenth as many searches | highest lag from the scheduled time |
| --- | --- |
| 5,000 | 0.9 s |
| 10,000 | 1.1 s |
| 20,000 | 12.0 s, and 429s |

A trial on ten cores at 500 writes/s had 17 faults in 140 s, no violation and at most 2.7 s of lag. A second reader then noted that the audit reads only its own
index, so the listings could have failed unnoticed. Probes now search them through every gateway.

On `87bec2e8`, the power-loss campaign passed seed 7101: 7 episodes and 125,046 saved writes. On `ea7b54db`, the partition campaign passed seed 7102 with three
and with five log nodes, in 6 and 5 episodes.

The first full run, on `08e2b25e`, found [bug 201](bugs/201-emptied-log-node-never-rejoins.md). **The second, with the same seed and load, is the first campaign that passed.**

| commit | seed | faults in 720 s | on the leader | fewest of a kind | highest lag | longest write outage | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9eb06a8a` | 20270108 | 144 | 18 | 19 | 1.9 s | 1.5 s | 0 |

That lag is the audit's, from each acknowledgement. `bench` counts from a write's scheduled time, which includes its wait in a paused gateway, and saw 22.2 s.

## The campaigns on 0.4.0

2027-01-09. **Neither campaign has passed on this code.** `five_region_campaign.py --seed 20270108 --write-rate 5000 --search-rate 500 --duration 720` ran once, at `3c121561`, on 22 cores of a busy machine.
It failed in its set-up, before any fault: fewer than 710 writes/s were saved, and a leader reported 201 ms of waiting for a CPU. The host withheld about a fifth of the CPU time later that hour.
A regression is therefore not excluded, but [separate machines](log-regions.md#the-loss-of-home-at-30000-writess) held 30,000 writes/s on combined nodes of four cores. The [slow campaign](lag-status.md) was starved in the same way.
[A shorter campaign](marketplace-peak.md#faults-at-that-size) ran on separate machines. The 20,000 new simulation seeds were not run, for lack of cores; the 1,000 of the test suite pass.

## The campaigns on 0.5.0

2027-01-10. `five_region_campaign.py --seed 20270110 --write-rate 5000 --search-rate 500 --duration 720` ran once at `1f4bd8bd`, alone on 32 cores. **It showed no violation, but did not pass:** only 8 of its faults hit the leader, and it requires 10.

| faults in 720 s | on the leader | fewest of a kind | highest lag | longest write outage | violations |
| --- | --- | --- | --- | --- | --- |
| 113 | 8 | 14 | 2.7 s | 2.7 s | 0 |

The cores were saturated, with a load average of 160, so each recovery took longer and fewer faults fitted. Flow control kept the lag under 3 s by refusing 855,038 of `bench`'s writes with 429: it saved 3,735 per second.
0.4.0 was not run on this machine, so that does not show how much of the saturation is due to the fixes.
