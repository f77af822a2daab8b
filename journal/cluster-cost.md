# The new shard and attribute updates, on real processes

2027-01-09. [The planner](planner.md), [update tables](update-tables.md) and [small records](small-records.md) had been timed only in harnesses.
This entry compares 0.3.0 (`00d47870`) with `36b010f2` as whole clusters. That commit predates the [gateway changes](search-fixed-cost.md) and WAN parity.
[The last section](#repeated-with-6d11bc0a) repeats the comparison with a later commit, on a less busy host.

**A write takes 46% of the WAN bytes and 55% of a copy's CPU. The leader and a search cost the same as before. The cluster did not sustain 100,000 increments/s.**

| medians of three runs | 0.3.0 | `36b010f2` | target | |
| --- | --- | --- | --- | --- |
| WAN bytes per standard write | 342 | 158 | 170 | Met |
| A write in a copy without searches, µs | 113 | 62 | 50 | Missed |
| A write in the searched copy, µs | 138 | 72 | 50 | Missed |
| A write on the leader, µs | 102 | 101 | 60 | Missed |
| A marketplace search in the search threads, µs | 1,057 | 1,008 | 900, on five times the listings | Missed |
| The same, never repeated | 1,173 | 1,068 | 1,100, on five times the listings | Not shown |
| A search on gateways and relays, µs | 391 | 335 | 100 or 200 | Missed |

## Method

[cluster-cost.py](cluster-cost.py) ran alternately in a built checkout of each commit, three times, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else:

```sh
python3 PATH/journal/cluster-cost.py /tmp/cluster-cost --warm-up 50 --views-rounds 2
```

Each run starts home and one region 250 ms and 200 Mbit/s away, with one process per role, 3 GB heaps and no TLS. A region has one index node, three relays and two gateways.
It loads 4 million listings into 2 shards, and sends 20,000 writes/s, with 5,000 marketplace searches/s in the remote region. After 50 s of warm-up,
four search phases of 10 s alternate with five of 8 s without searches. At the end the access paths had 0.57 to 0.62 GB, and no segment lacked one.

- **The host was busy.** The virtual CPUs waited 287, 522 and 547 s in the runs of 0.3.0, which took about 290 s, and 2,911, 1,157 and 983 s in the others, which took about 530 s.
  The first run of 0.3.0 is about a fifth cheaper than its other two in every role, so smaller differences mean nothing.
- Figures by role are whole processes, with their fixed costs and the lag probes. Refused searches take CPU but are not counted.
- Searches postpone merges into the phases without searches. That can overstate the searched copy's cost per write, and understate the process's cost per search. The search threads' time has no such error.
- The measurement starts a minute after the load, and 80 s hold few large merges.

## Every run

| | 0.3.0 | `36b010f2` |
| --- | --- | --- |
| Load, s | 116, 119, 112 | 157, 125, 129 |
| Saved writes/s | 19,997, 20,176, 20,152 | 19,460, 20,111, 20,063 |
| WAN bytes per write | 342, 341, 342 | 158, 158, 158 |
| **µs per write:** leader | 78, 104, 102 | 101, 103, 98 |
| Both followers | 57, 76, 67 | 69, 67, 67 |
| Home's gateways | 37, 49, 47 | 52, 48, 49 |
| Home's relays | 36, 45, 41 | 43, 40, 42 |
| Home's index node, without searches | 96, 116, 113 | 62, 59, 62 |
| ... its apply threads | 28, 36, 35 | 23, 23, 23 |
| ... its merge and background threads | 36, 39, 38 | 12, 13, 12 |
| ... its JIT compiler | 2, 3, 3 | 4, 3, 5 |
| The searched index node | 119, 138, 161 | 72, 73, 58 |
| **µs per search of the mix:** index node | 732, 1,084, 981 | 935, 1,026, 1,160 |
| ... its search threads | 764, 1,057, 1,075 | 934, 1,008, 1,054 |
| Gateways | 206, 375, 365 | 306, 270, 322 |
| Relays | 20, 26, 26 | 29, 14, 35 |
| **µs per search that never repeats:** index node | 867, 1,112, 974 | 1,073, 1,109, 1,152 |
| ... its search threads | 878, 1,173, 1,198 | 994, 1,068, 1,102 |
| Gateways | 227, 447, 377 | 296, 272, 302 |
| Relays | 25, 38, 36 | 28, 14, 29 |
| Searches refused with 429, of 200,000 | 0, 50,660, 35,334 | 2,431, 0, 8,919 |
| Failed requests in the warm-up | 3,066, 62,606, 54,986 | 156,903, 84,661, 16,049 |
| Latency of the mix, p50, ms | 11, 163, 157 | 37, 16, 72 |
| ... p99 | 91, 344, 428 | 266, 105, 334 |
| Remote lag, p50, ms | 193, 266, 233 | 217, 201, 209 |
| ... p99.9 | 481, 758, 782 | 635, 332, 643 |
| ... maximum | 518, 782, 844 | 721, 375, 688 |

No write failed after the warm-up, and no check found a wrong answer. Only one run of each commit had no failed request.

## Increments

Each run of `36b010f2` then loaded a second index of 2 million listings with `views`, in 2 shards. It sent 30,000 standard writes/s and 5,000 searches/s,
of which a fifth use `views`: first without increments, then with 100,000 a second. Each had 25 s of warm-up and 44 s of measurement, 20 of them with searches.

| | no increments | 100,000/s offered |
| --- | --- | --- |
| Saved increments/s | | **28,714, 44,773** |
| Saved standard writes/s | 29,835, 30,158, 30,210 | 15,936, 27,250 |
| Refused increments | | 3,105,856, 2,467,792 |
| Refused standard writes | 0, 0, 0 | 603,413, 123,979 |
| Refused searches, of 100,000 | 28,729, 56,332, 64,901 | 29,106, 36,434 |
| Remote lag, p50, ms | 233, 276, 375 | 12,517, 631 |
| ... p99.9 | 967, 1,253, 2,458 | 18,874, 12,059 |
| ... maximum | 1,004, 1,343, 2,507 | 20,840, 18,612 |
| Search threads, µs per search | 1,059, 1,218, 1,476 | 913, 970 |
| **Totals per saved standard write:** leader, µs | 83, 91, 83 | 228, 169 |
| Home's gateways, µs | 34, 38, 38 | 117, 64 |
| Home's index node, µs | 88, 100, 88 | 108, 115 |
| ... its apply threads | 22, 24, 23 | 53, 42 |
| ... its merge and background threads | 39, 49, 38 | 15, 44 |
| The searched index node, µs | 129, 126, 121 | 190, 127 |
| WAN bytes | 156, 156, 156 | 269, 217 |

The third run with increments reached the measurement's timeout in its warm-up. Its progress lines at 5, 10 and 15 s each showed **0 writes/s**, with 259,719 failed requests
and a `lag_ms` of at most 1,064. That was not investigated.

Each completed run had about 960,000 `max_lag` violations, and no wrong answer. Lag starts at a write's scheduled time, and the script does not print acknowledgement latency.
So these runs do not show whether the writes waited before or after they were saved.

Subtracting the left column gives, per saved increment, 17 and 11 µs in the apply threads, 80 and 47 µs on the leader, and 63 and 37 WAN bytes. The harnesses gave 4 to 6, 21 and 13.
These figures come from an overload, include the refusals, and are no basis for sizing.

## Wrong guesses, and open questions

- **We expected 32 cores to serve 5,000 searches/s.** Both commits refused searches while all processes averaged 14 to 18 cores, and the search threads used 2 to 5. [Later runs](search-queue.md) did not reproduce that.
- **We offered only the target rate of increments.** The highest sustainable rate is therefore unknown. Two shards also give each apply thread three times the load of the regional peak's six:
  15,000 writes at 23 µs and 50,000 increments at 11 are 0.9 cores. Whether that, or the [low priority](internals/flow-control.md#low-priority) of a new flow, caused the refusals is not known.
- **62 µs per copy may be too low for a long run.** Merges took 12 µs here, 23 in the harness, and 38 to 49 on the second index, which was measured sooner after its load.
- **The planner's gain of 1.3 to 1.6 times did not appear**, on two shards of 2 million listings with 10,000 writes/s each. No profile was taken.
- **The leader's harness covers 30 of its 100 µs.** It omits sockets, Raft and compactions.
- **Loading was slower in every pair**, by 5 to 35%. The host's load may explain that.

## Repeated with `6d11bc0a`

2027-01-09. The same method and machine size, without the index with `views`. The runs alternated, 0.3.0 first, and took 262 to 278 s each.

```sh
sed 's/if "--increment-rate" not in .*/if True:/' PATH/journal/cluster-cost.py > /tmp/cluster-cost.py
python3 /tmp/cluster-cost.py /tmp/cluster-cost --warm-up 50
```

**By medians, a write takes 46% of the WAN bytes and 51% of a copy's CPU. A search of the mix takes 74% of the search threads' time. The leader costs the same as before.**

| | 0.3.0 | `6d11bc0a` |
| --- | --- | --- |
| Wait of the virtual CPUs for the host, s | 41, 6, 48 | 11, 10, 7 |
| Load, s | 112, 100, 105 | 111, 110, 107 |
| Saved writes/s | 19,990, 19,853, 20,022 | 20,041, 20,071, 20,025 |
| WAN bytes per write | 342, 342, 342 | 158, 158, 158 |
| **µs per write:** leader | 88, 89, 101 | 95, 85, 80 |
| Both followers | 61, 62, 64 | 65, 61, 57 |
| Home's gateways | 42, 39, 47 | 44, 39, 40 |
| Home's relays | 41, 39, 43 | 38, 34, 34 |
| Home's index node, without searches | 106, 111, 116 | 63, 52, 57 |
| ... its apply threads | 32, 30, 34 | 21, 19, 19 |
| ... its merge and background threads | 39, 47, 44 | 19, 13, 18 |
| The searched index node | 133, 119, 148 | 81, 65, 59 |
| **µs per search of the mix:** index node | 946, 908, 1,080 | 935, 714, 794 |
| ... its search threads, mean of two phases | 921, 859, 1,120 | 830, 674, 683 |
| Gateways | 241, 243, 362 | 220, 193, 191 |
| Relays | 27, 34, 65 | 32, 26, 22 |
| **µs per search that never repeats:** index node | 1,041, 849, 975 | 1,061, 842, 872 |
| ... its search threads, mean of two phases | 976, 899, 1,089 | 880, 731, 733 |
| Gateways | 243, 232, 312 | 208, 192, 189 |
| Relays | 19, 23, 31 | 17, 22, 24 |
| Searches refused with 429, of 200,000 | 222, 0, 20,159 | 0, 0, 0 |
| Failed requests in the warm-up | 1,977, 1,186, 2,551 | 671, 396, 807 |
| Latency of the mix, p50, ms | 13.9, 12.9, 123.9 | 11.2, 10.7, 10.6 |
| ... p99 | 201, 230, 230 | 42, 29, 32 |
| Latency of searches that never repeat, p50, ms | 16.1, 12.4, 33.5 | 11.1, 10.6, 10.8 |
| ... p99 | 212, 139, 315 | 50, 43, 30 |
| Remote lag, p50, ms | 199, 196, 213 | 195, 191, 190 |
| ... p99.9 | 610, 510, 750 | 285, 274, 266 |
| ... maximum | 643, 582, 786 | 330, 303, 305 |
| Violations, all `failed_request` with status 429 | 226, 0, 20,562 | 0, 0, 0 |

- No write failed after the warm-up, and no check found a wrong answer. Every run had failed requests in its warm-up.
- Of the first table's targets, the WAN bytes are met. A copy, the leader, and gateways and relays (252, 219 and 213 µs per search of the mix) still miss theirs.
  The targets for a search on the index node apply to five times the listings.
- The two commits' ranges overlap for the leader, and for the index node's whole process per search. Three runs do not show a gain there.
- The two runs of 0.3.0 that refused searches also waited longest for the host. Its second run waited the least of all six, and still had a p99 of 230 ms and a lag p99.9 of 510 ms.
- The host was far less busy than in the first comparison, and 0.3.0's medians are lower too. The figures of `36b010f2` and `6d11bc0a` are therefore not comparable.
