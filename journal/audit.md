# An audit from the client's side

2027-01-06. **Decision:** the audit uses only the HTTP API, sends each write once, and checks the recorded history by position instead of
searching all orders.

## The problem
The tests of each module were written by the module's author, who shares its assumptions. The audit was written from the
promises and the user documents alone, without reading `core`, `transport`, `channel`, `home`, `index` or `gateway`. It
uses the HTTP client and the process and link controls of `rig`. Two tests also use what is visible from outside: file
names in a data directory, and thread names.

## Method, and what was rejected
**Checking on the position axis.** A general linearizability checker searches over all orders of concurrent calls. Here
a saved write names its position and a read names its watermark, so almost nothing needs a search. What remains is
refusals (409, 410, 404, noop), which must fit some position between two bounds taken from real time, and writes with an
unknown outcome. The sweep keeps every execution that fits. It is exponential in one document's unknown writes, so the
workload allows four unresolved writes for each document and moves on to new documents. One weakness: two refusals with no
acknowledged write or higher watermark between them are not ordered against each other.

**Unknown outcomes.** Retrying with external versions until each write is known would make the check trivial, but would
hide a write that is applied twice, and would not cover internal versions or `if_seq_no`. Each write is sent once. About
3 to 5% of the writes of a run end unknown.

**Counts and sums.** The per-document sweep yields bounds on each document's share of a total at each position. A first
pass finds which unknown writes can have been applied at all, and a second pass without the others narrows the bounds.
Bounds differ only between an applied unknown write and the next read of that document, so readers favour such documents.

**Generations.** A label alone cannot show a mix. Each of eight layouts has a stop filter that keeps a different marker
word, and a search scores each marker as one bit, so each hit names the layout that indexed it.

**Lag.** A violation needs a read that was sent after the limit and lacked the write, or went a second without any
answer. Timing the first covering response alone would blame the cluster for a pause of the auditor. The cost is that a lag
between 3 and 4 s passes if the region answers nothing in that time. What an episode excuses is derived from the faults
alone (paths to home, two nodes of a role), never from what the cluster reports, but it lasts until health is green.

**A full disk** is `prlimit --fsize=0`, since mounting a small file system needs privileges. Writes fail with EFBIG, not
ENOSPC, files can still be created, and the node's log cannot be written either.

**Stalling only indexing** suspends the `index-live` threads through the JDK's debugger interface. Pausing the process
would also stop its searches. **Clock skew** is libfaketime on one region, with the monotonic clock left alone.

## Size
A recorded history repeated 20 times (1.2 million writes, 350,000 reads) is read and checked in 43 s with a 1 GB heap and two
threads, on a loaded machine. Reads share one object for each distinct document state.

## Corrections to the audit itself
- The report counted lag up to the start of the next episode, so a write just before a cut was charged to the episode
  before: 13.8 s for a 2.6 s outage. It now stops at the episode's end. No check used that number.
- A single-document get counted as proof that a region answers, though it needs one shard. It no longer does.
- `DiskFaultIT` walked a live data directory, and failed when Lucene deleted a temporary file. The walk now tolerates that.
- A node's exit on a full disk was excused while the documents allowed it. It is now a violation.

## Findings
All runs were on one shared machine at a load average of 40 to 140, so the timings are upper bounds. Seeds 2 to 10 ran
without the optimizing compiler, on nine cores.

| seed | cluster and faults | episodes | result |
| --- | --- | --- | --- |
| 1 | 3 regions, 30 s | 1 | no violation |
| 2, 3, 4 | 2 regions, every kind but `full_disk` and `long_pause` | 29 | no violation; finding 1 |
| 5 | 2 regions; kill, pause, corrupt file, full disk | 10 | no violation |
| 6 | 3 regions, `allow_recreate` | 8 | no violation |
| 7 | 2 regions, faults up to 16 s, two catch-ups past retention | 6 | no violation |
| 8 | 1 region, separate roles, disk faults and kills of the region | 18 | no violation |
| 9, 10 | one pause of 65 s with `--dir`, and a second auditor with `--endpoints` | 1 | no violation |

No run lost a write or gave a wrong answer. A killed or paused leader stopped writes for 0.6 to 1.0 s.

1. **503 on surviving gateways during one pause** (seed 3). A node was paused 1.1 s after its region had turned green from
   a full restart. Eight reads waited 2.0 s and failed, while others succeeded. By its author's account, one replica lacked
   the tick, the other was paused, and the gateway spent its whole retry time waiting. It was fixed, and seeds 5 to 10
   had no read error on a surviving gateway.
2. **Lag of 4.4 s on a cold cluster, without a fault** (`AuditIT`, seed 1, six nodes on five cores). 87 writes from the
   first seconds of traffic were late; later lag stayed under 2.8 s. The likely cause is cold JVMs. Open: the check and
   the test are unchanged.
3. **No return to green under overload** (`AuditIT`, seed 1, two cores, 200 writes/s and 120 reads/s). Two replicas stayed
   behind for 120 s after a flapping link. The median lag was 3 to 4 s before the first fault, and flow control does not
   act below `write.min_rate`, so the load exceeded the cores. The test was judged wrong: on four cores or fewer it now
   sends 30 writes/s and 24 reads/s and rebuilds less often, with the same seed, faults and limits.
4. **Slow return to green**, which no promise limits: 41 s after a wiped node restarted in the run of finding 2, and 19 s
   after a pause in seed 1. The usual time was 5 to 14 s.

Not covered here: power loss, slow disks, packet loss, partitions inside a region, five log nodes, membership changes,
restore and re-seed, `_msearch`, and a second index in the same history.

## Answers as a function of the watermark
2027-01-08. A model that wrote none of the code listed the promises that are new since `d27396d`, and extended the audit.

| promise | in the audit |
| --- | --- |
| A resent write is executed once; a write that got 503 ends with its `timeout` | Already: versions and the expiry bound. But its client gives up after 12 s and the timeout is 30 s, so only an early 503 is bounded. That a change of leader fails no write is reported, not checked. |
| A majority resumes from its witnesses | Safety only. Every episode restarts all its nodes, so `NodeFailureIT` and `LogRestartTest` check the progress. |
| Rollback | Already: order and layout of generations |
| Cached aggregations equal computed ones | Before, one `stats` over the index. **Now** also `terms` and `filter` with sub-aggregations, against an uncached twin in one `_msearch`. |
| Scores depend only on the watermark | **Now**: BM25 scores and their order, across all gateways and regions |
| A preview is exact | **Now**: its facets equal the serving generation's |
| Point in time, scroll | **Now**: the later pages enter the history as the response to the opening call, so every existing check applies to them |
| Aliases | **Now** one that must last through rebuilds, rollbacks and faults. Moving one: no. |
| `allow_recreate: always`, `skip_writes_to_deleted`, `_delete_by_query` | No. `WriteRulesTest` has a reference model of the first two. |

The new reads run beside the old ones, whose rates and random draws are unchanged. Answers are compared with each other,
not with a model of BM25, so a score that is equally wrong everywhere passes; `OpenSearchDifferentialIT` covers that.
`SnapshotClientTest` plants twelve defects in a mock gateway.

| run, at a load average of 140 | comparisons of facets; of scores; pages | violations |
| --- | --- | --- |
| One region, no faults, 142,000 writes, up to generation 7; over 1,600 segments answered from the cache | 1,024; 975; 254 | 0 |
| Two regions, seed 11, seven episodes of faults, 20,000 writes, up to generation 12; no limit on lag | 1,141; 1,046; 255 | 0 |

**The procedures**, followed from the manual on two local regions with 500 documents: the upgrade from `d27396d`, the canary
with dry run, preview and rollback, and the loss of all home disks with export, restore, re-seed and load, and the restore into another cluster. All worked as written.

**Reading** the witnesses, the resending of writes and the rollback gave no counterexample. The aggregation cache gave one. It
recognized a relative date by the text `"now` in the JSON, but `simple_query_string` also evaluates `(now/m)`. On a running
cluster, the hits moved to the next minute while the buckets kept the previous one. The parser now reports whether it
evaluated `now`, and the parsed query and filters then become part of the key.

## Reused responses, and the rollback of one region
2027-01-08. Another model that wrote none of the code compared the manual's promises with the checks.

| promise | in the audit |
| --- | --- |
| A reused response equals an executed one | Before, only by chance. **Now** bursts of one search, 4 ms apart, which enter the history. Sending them in sequence would miss the tick from a distant auditor. They add a tenth to the reads. |
| A preview comes from its own generation | Before, only its label and facets, so the serving generation's response would have passed. **Now** the layout of its hits, their states, and the flag `preview`. |
| One region's rollback renumbers both layouts | **Now** once for each rebuild that retains a generation. Both new numbers are mapped to their layouts, so the checks of order and layout apply. |
| That region waits for the next cutover | No. An earlier cutover request with an unknown outcome may arrive at any time, so the check would report correct runs. |
| Roles of API keys; `PUT _mapping`; fields that are not indexed | No. The audit has one key, and changes its layout only by rebuilds. |

`SnapshotClientTest` and `ResponseCheckTest` plant seven more defects.

| run: two regions, 200 writes/s, six cores | episodes | checks of previews; rollbacks of a region | violations |
| --- | --- | --- | --- |
| Seed 21, on cores that other clusters also used | 6 | 358; 1 | 101 writes over the lag limit, up to 4.8 s; no wrong answer |
| `AuditIT`, both cases | 4 | 145; 1 | 0 |
| Seed 22, TLS, without the optimizing compiler; over 5,500 responses were reused | 7 | 376; 3 | 0 |
