# Changed fault tests, and a second reader's verdicts

2027-01-08. **Decision:** a fault test that is judged wrong must be replaced by one as strict, and someone who did not write the change checks
that. The reader of these changes read code, logs and one recorded history, and ran unit tests, but started no cluster.

## 1. The audit's load on small machines: was less strict, partly restored
**Change.** On four cores or fewer, `AuditIT` sends 30 writes/s and 6 reads/s in place of 200 and 120, and rebuilds less
often. On two cores of a machine at load 130, home had stayed yellow for 120 s after a 4 s flap.

**Evidence.** The logs support saturation. Home was 3.5 to 5 s behind before the first fault, its watermark kept rising,
and it alternated between `live` and `replaying` until the end. No replica was stuck. They do not show that two *idle*
cores are too few. The run stopped after its second fault, so it never checked that no saved write was lost.

**Verdict.** Demanding green from a cluster that cannot hold its load was wrong. But the change also removed 85% of the
writes and 95% of the reads from every safety check, and overload is where races show. Small machines now run the original
seed and load too, and only a timeout of the wait for green is tolerated. The recorded history meets that condition; the
new case itself has not been run. Larger machines never changed. Still unchecked on small ones: recovery at 200 writes/s.

## 2. The simulation's checkers: justified, two were too wide
- **`checkShardDeletion`** once forbade deleting any replica of a shard that the point reads, which is wrong since shards
  move. The exemption needs a successor that has held the point, but that record was never cleared: a node that had held
  the shard, deleted it and was placed again counted while it was empty. A deletion now clears it.
- **`isDropped`** excuses a deletion that is still in progress when a later catalog places the replica again. That is right,
  since the node cannot recall it, and with the fix above another copy must exist. What remains: the excuse lasts until the
  shard is next opened, and a successor whose disk was wiped still counts. `IsolatedPowerLoss` checks the outcome itself.
- **A changed index list during a lasting fault** excused a stale read and also ended the observation, so any shard move
  hid any failure. The region must now become current again and pass another observation.
- **Waiting for a record from after the fault** before a region counts as current, and **for delayed requests**, moves the
  start of a check and not its limit. As strict.
- **A lost message fails its call.** This makes the model milder, but it matches `NettyTransport`, where a closed
  connection fails its calls. Silent losses remain in the product (a full queue on the reply path, a forwarder), and the
  model keeps only the second. Accepted.

## 3. `CheckedLoad` and a paused gateway: as strict
The first change, 4 s for every attempt, was less strict (see [the design review](design-review.md)). Now only requests
to the gateway that the test itself has paused are abandoned, and they are still sent. Every other response is awaited as
long as at first and is checked, and one that takes over 4 s is also a failure for the tests that allow none. Not
checked: what the paused gateway answers to an abandoned read once it resumes. The audit's pauses cover that.

## 4. `BenchmarkTest`'s idle connections: as strict, but the fix had no effect in a full run
No assertion changed, and the client still reports a closed connection as a failed request. The guess fits the JDK's
source: `ServerImpl.markIdle` closes a connection beyond 200 idle ones after a keep-alive response, and the client may open
2,048. With the limit at 1, a test failed with `connection closed`. That confirms the mechanism, not that the
original run reached 200.
But the JDK reads the property once per JVM, and two other test classes of `rig` start that server too, so a static
initializer in `FakeCluster` worked only if it ran first. The property is now in the module's Surefire configuration.

## 5. The acceptance run on one machine: a valid test of the promise, but not as strict
**Change.** The first run killed the leader at 5 s, `au-1` at 25 s and `au-3` at 45 s. The last two held the only copies
of shard 1, and `au-1` had been back for 6 s and was still replaying. The region answered 503 and lagged 14.7 s, with no
wrong answer. The replacement keeps the rate, the times and the limits, and kills `eu-3` third. The reader has this
account only, not the runs' output.

**Verdict.** The first run was wrong as a test of the 3 s limit. The targets cover one failed node at a time, and with no
copy at the watermark, refusing is the only answer that keeps P2 and P3. The replacement still kills a leader, a relay
and an index node, so it tests the stated criterion. It is weaker in one respect: no restarted copy ever has to serve alone,
so a replica that never caught up would cost no request. The equally strict replacement keeps `au-3` and delays its kill
until `au` is green, with a limit on that wait. That run is still to be done. Until then, report the first run beside the
second: a restarted node was not current after 6 s, and a second failure in that time makes a shard unavailable.

## 6. Limits that depended on the core count: less strict, restored
- **`DelayedDeliveryIT`** allowed 15 s of lag on four cores or fewer, after 4.6 s was measured on two cores of a loaded
  machine. The reason given was `timer_scale: 5`, but no node fails while that lag is measured, and the stored 6 MB cross
  the link in about 7 s, so a rebuild that starved the live stream completely would have passed. The limit is 3 s again.
  The load is unchanged, because nothing shows yet whether the CPU or the pacing caused the 4.6 s, and a smaller load
  also means a slower link. It has since passed on two cores ([small-machines.md](small-machines.md)).
- **`CutoverIT`** ran two rounds there in place of four. That never killed the node that is only an index node, and never
  killed before the cutover request. It runs four again, which takes about two more minutes on two cores.
- **`AuditIT`** allows 15 s on small machines (`TestCluster.MAX_LAG`). It does kill nodes, and failure detection is five
  times slower there, so that stays. Such a run is no evidence for the 3 s of P1.

## Changes for the first whole CI run
- **Ports of `LogCluster` and `HomeRoleTest`** come from `TestPorts`, not from a released ephemeral port, and the tests that
  limit latency get twice the cores. No assertion, timeout, load or seed changed. See [ci.md](ci.md).
- **`CatchUpIT`'s interrupted rebuild** runs at 2 kbit/s in place of 10 until the cut, so that it is still running then. The
  assertions and timeouts are unchanged, including that over a tenth is copied. Less of the index is copied before the cut.

Second reading of both: as strict. The failed assertion was the test's precondition, that the rebuild is still running at
the cut, and a slower backfill is nearer to the scenario. The other changes touch only ports and the cores per test.

## `RelayTreeTest.waitsForRestartingRelayThatHoldsThePosition`

Its set-up let one empty relay skip a gap while both peers were down, which a relay no longer does (`backup.md`). It now
starts two empty relays. The assertions are unchanged: the only live relays lack the shard's position, and the shard must
wait for the third. The new set-up failed at first, and the product was changed: a shard gave up after 400 ms although a
live relay had yet to receive its position. The relay that stayed down had hidden that.

## The simulation's lasting fault, and corruption that is found late

`LastingFault` demands that a region which has become current stays so. It already started again when the catalog changed
meanwhile. It now also does when a replica on an unaffected node fails, at most ten times in all. Such a failure needs an
injected disk fault, or it fails the seed by itself, and with the lasting fault it can leave a shard without any replica.
The region must still become current again, and then stay so for the whole period.

## The simulation's two checkers of I5

- **`DurabilityChecker`, a deleted replica.** It allowed the deletion of a dropped replica only if a node placed at the point or
  later had held the shard. When a catalog places the replica on the deleting node again, the copy that serves is that of
  the holder in between. No protocol can prevent that race, because home does not ask the node. The checker now demands a
  catalog without the replica, between the point that the node knew when it withdrew the replica and the published one, and
  an undeleted copy on a node that has been placed since that catalog. A replica that stays placed, and the last copy of a
  shard, may still never be deleted. "Placed" now means in the region's active or target generation.
- **`IsolatedPowerLoss`.** It already demanded nothing of a region with two damaged disks. It now also demands nothing when two
  voters have not voted since their disks were created or damaged, which is the state in which `MaxRegister` must stay
  silent. One such voter exempts nothing. The safety checkers and the final convergence apply to these runs as before.

## The link and flow control tests

Two changes are **less strict**, because the behaviour that they describe was changed on purpose. Neither checks safety.

- `SharedLinkTest.usesTheSpareCapacityAndYieldsWhenTheLinkShrinks` lets the backfill ramp up for 16 s, not 8. The faster ramp
  overflowed real queues (`bulk-pacing.md`). Its limits on rate and lag are unchanged. The link now sends packets; a deep queue
  behaves as before.
- `CatchUpLimitTest`, formerly `SlowCopyLimitTest`, bounds a slow second copy's backlog at 120 s, not 25, since the limit now
  starts at 60 s (`flow-control.md`). Its assertions on the write rate are unchanged.

## `RecoveryTest.flippedByteIsFoundAndHealedFromThePeer`

It damaged the `.dvd` files of a commit. Since recent documents are buffered, its small shard has none, so it damaged nothing
and waited for a failure in vain. It now runs twice with the same assertions: once it damages the buffered records, and once
the `.dvd` files after a rebuild has written them.

## `VerifyIT`'s planted differences

Two tests edit the Lucene segments of a commit, and first wait until those hold the last document. Since new documents stay
in memory until a flush, and a flush needs further records, that wait never ended. It now indexes and deletes one more
document at each poll. The planted differences, the assertions and the timeouts are unchanged.

## Second reading of every change since `dc10eaa`

The reader, a model that wrote none of these changes, read the whole diff of the tests and of `rig`. For the simulation's
checkers it planted defects in the product, one at a time, and ran seeds from 1.

| checker | planted defect | seeds that failed | verdict |
| --- | --- | --- | --- |
| `DurabilityChecker` | A replica that stays placed is deleted | 43 of 100 | As strict |
| | A moved replica is deleted at once, whatever its successor holds | 4 of 1,000 | |
| `IsolatedPowerLoss` | Merging the peers never gives a floor | 14 of 150 | As strict |
| | One empty register already prevents a floor | 6 of 400 | |
| `LastingFault` | The relays ignore all replicas while one node has been silent for 20 to 30 s | 3 of 500 | As strict |

The old rule of `DurabilityChecker` ran beside the new one, and they agreed on all 1,057 deletions of a shard that the point
read. Without a defect, neither new exemption of the other two checkers applied once in 1,000 seeds. One gap is older than the
change: removing only the wait for the new holders failed none of 300 seeds, probably because they are ready within the 2 s
that a deletion waits anyway.

| change | verdict |
| --- | --- |
| `SharedLinkTest`, a ramp of 16 s | **Less strict, with a good reason.** With 8 s the next window carries 62 Mbit/s, and 104 are required. The faster ramp was one cause of 7.5 s of lag on a real link. The window now carries 108, so a still slower ramp fails. The ramp's own lag, never checked before, now has the steady limit. |
| `CatchUpLimitTest`, 120 s for 25 | **Less strict, because the product is.** The test was renamed, not deleted. Its case at 95% of the write rate had become vacuous: in 600 s that copy falls only 30 s behind, so no limit started. It now runs for an hour, with bounds of 115, 90 and 70 s. The cost stands: if the current copy dies beside one at 55% of the write rate, the region is up to 109 s behind. The gain has not been measured. |
| `RelayTreeTest`, two empty relays | As strict, but another scenario. The original one, with one empty relay, is back beside it. |
| `RelayTreeTest`, a conflicting home | Stricter: three more cases, and the old one writes for 2 s, not 1. |
| `RecoveryTest.flippedByte…` | Stricter: both kinds of file, and the copied bytes must rise after the damage. |
| `VerifyIT` | As strict. The transient document is deleted in the same bulk, and the expected differences are the same. |
| `DemoIT` | As strict above four cores. On four or fewer the demo itself has five processes, and all must still end. |
| `ReadFailuresTest`, another query | As strict: a search for all documents no longer takes the searcher where the test blocks. |
| `DocumentCodecTest` | The format that it tested is gone. The replacement omits tombstones, which `DocumentStoreTest` covers. |
| `ShapedLink`, the index module's models, `OpenSearchProcess` | New abilities, or moved. A deep queue is the default, as before. |
| `bench` | Except for the next row, no check was weakened. `--skip-probes` omits the lag and the sampled checks, so such a run is no evidence for P1. |
| `bench` waits for late writes | **Justified, but was too wide.** A write of unknown outcome may take effect late, so one read was wrong. The repeated reads accepted a listing that was created, seen, and then vanished, which the single read would have reported. A listing may now vanish only if a delete was sent. `REVERTED_CREATES` plants that defect, and went unreported before. |

### What the memory segment had made vacuous
- **`SearchResultsTest` and `ReadFailuresTest`** imitated a memory segment with an unsorted Lucene one. They now search real
  shard storage, with both kinds of segment.
- **`OpenSearchDifferentialIT`** reached either kind of segment only by its timing. It now waits for a flush in every
  shard and then loads more. With the bug in numeric `terms` queries planted again, it reports 96 differences.
- **`CatchUpIT`'s corrupt file** was the newest `.dvd` of any index, and its own index was too new to have one. It now damages a flushed
  segment of the index that it then verifies.
- **Not vacuous:** `DiskFaultIT` damages no index file, and `BlockChecksumsTest` writes its own segments. One run of the audit
  committed 49 segments that were flushed from memory and 40 from backfills, and `corrupt_file` draws `buffered.records` as a
  kind of its own. That run committed only one merged segment, so merges rest on `LuceneWriterTest` and on `bench`.

## `final_state` and late writes of unknown outcome

Bench read the listings with writes of unknown outcome once, after a `_refresh`, and demanded that state of every region.
That assumed that such a write cannot take effect later, which the API does not promise (`write-path-speed.md`). It now
repeats the read until no listing has changed for 2 s, or for the run's longest acknowledgement latency, within
`--settle-timeout`. It is as strict for these reasons:

- Every read, the first included, is checked against the same `Expectation` as before, and no violation is withdrawn.
- Between reads a listing may only rise in version or be deleted, and a deleted one may not return. The former comparison
  caught a reverted write too; `REVERTED_WRITES` in `BenchmarkTest` plants one.
- The comparison of every region with the last read, and all listings without such writes, are unchanged.

The only histories that now pass and failed before are those in which a write of unknown outcome took effect between two
reads. `LATE_WRITES` is one. Its second reading is the last row of the table above.

## The WAN copy stays with the relay that took it over

Three assertions demanded that relay 1 takes the WAN copy back after its fault. That handover was removed on purpose
(`failover.md`), so they now state the new rule. No fault, seed, duration or limit changed.

- `RelayTreeTest`, two tests: still the exact parent of each relay. After a pause of `eu-1`, that is now `eu-2` as the WAN relay.
- `ChannelSimulationTest`: after random faults, exactly one relay of each region pulls from the leader, and both others from it.
  It no longer has to be the first.

**Verdict: the three assertions are as strict, but the product's change weakened five tests that nobody edited.**
`NodeFailureIT`, `DelayedDeliveryIT`, `RebuildIT`, `CutoverIT` and `bench --kill relay` all took the first relay to be the one
that pulls the WAN copy. After any earlier fault, or a slow start, they would have hit another relay and still passed. They now
find that relay through `relay_wan_active`; the two that pause it first move the copy to the relay without a gateway.
The handover was also the only check that a relay can pull again after its fault, so `RelayTreeTest` now pauses the WAN relay
once more, with the same 400 ms. All of these pass. In a run with two kills, `bench` now hit `us-west-1` and then `us-west-2`.

## The campaign's bulk writers have a gateway of their own

In the campaigns on separate machines, `bench` sent its 30,000 writes/s through the three home gateways, which are also
targets of faults. It counts lag from a write's scheduled time, so a write that waits in the socket of a gateway that is
paused for 5 s fails its 3 s check before it is saved. P1 starts when a write is durable, and no server can change that result.

`bench` now writes, and probes home, through a fourth home gateway that gets no fault. Its 3 s, from the scheduled time, stay:
they include every election. `audit` still writes and reads through all gateways, the faulty ones too. The layout goes back to that of
runs 1 and 2, where one fault hits a relay, a gateway and shard replicas at once, with a `weight` of 40 for those nodes. The fault
schedule's seed, `bench`'s seeds and rates, and the audit's seed are unchanged. The farthest region has six 4-core index nodes
in place of three of 8 cores, and only three of the six get faults.

**Verdict: the old test was wrong, and the new one is less strict. It is evidence for P1, not a replacement.** No server can save
a write that waits in a paused process, so that lag was no violation. But the change removes the fault, where it only had to
excuse those writes. The reader read the driver and started no cluster. What is lost:

- No gateway is killed, paused or cut off with bulks in flight. Unknown outcomes at a gateway, the burst of late writes when one
  resumes, and `final_state` after both are now met only by the audit, at about 450 writes/s in place of 30,000.
- `bench`'s searches at home use the fourth gateway too.
- The faulty home nodes no longer spend CPU on 10,000 writes/s each, so home is easier than in runs 1 and 2.
- In the farthest region, 30% of the replicas never get a fault, and a fault of a 4-core node takes half as many as before.

An equally strict pair adds a short run with the old gateways, faults on only those, and `--max-lag 30s`. [fault-campaign.md](fault-campaign.md) has its result.

The driver also skips a fault of the log group while a log node is reported as recovering, and that report now lasts until the
node has caught up. That is fair, as the promises cover one failure at a time. But it skips exactly the faults that gave run 3's
7 s, so a clean run does not show that they were cured. Report the count of skipped faults with the result.

## Second reading of every change since `97da364`

The reader, a model that wrote none of these changes, read the whole diff of the tests and of `rig`.

| change | verdict |
| --- | --- |
| `FlowControlTest`, a region at 100 or 5 writes/s in place of 0 | **Justified, but lost a case.** A stalled region now admits the previous rate on purpose, and nothing bounded a bulk load that starts during the stall. `boundsBulkLoadThatStartsWhileRegionIsStalled` does, for the first 9 s. After 10 s the region counts as recovering, and nothing limits the writes. |
| `MembershipTest`, one new copy per current copy in place of one per shard | Less strict, because the product now copies in parallel. The limit on moves is unchanged. |
| `CatchUpLimitTest` | The same bounds. The product limits for a shard's second copy only, so a third may fall behind without a bound. |
| The client opens at most 25 connections/s per pool, and avoids a gateway at which requests wait | **Milder for the server.** Latency and lag still count from the schedule, so no figure is flattered. But in a stall the backlog waits in `bench`, and no longer in the gateway. Compare overload and election results only between runs of the same `bench`. |
| `Prefetcher`, and `OpenLoop`'s wake-ups at 400 µs or more | As strict: the same writes, in order, with the same scheduled times. |
| The simulation's `QueuedRelayObserver` | As strict. Both halves share one loop, so it delays events but never lets the read point fall far behind the log. |
| `FilteredReadQueueTest`, `DocumentStoreTest`, `RecoveryTest`, `MemorySegmentTest`, `VerifyIT`, `ReplicatedLogTest`, `BulkExecutorTest`, `ScatterSessionTest` | Stricter: new cases, and the old assertions unchanged. |
| `SearchResultsTest`, `SegmentCacheTest`, `MergeSpaceTest`, `BlockChecksumsTest`, `SequencerTest` | Stricter: new cases. A fifth of `SegmentCacheTest`'s random searches now use `search_after`. |
| The rest | New signatures only. |
| `BenchmarkTest.drivesPlainOpenSearch` (`149278e`) | Stricter. It demanded that no lag is reported, and now 1 to 11 samples in 1 s, since `bench` measures lag there. It is no fault test. It does not check the lag's value, and a sampled create that never appears is dropped after 30 s without a report, which can only favour OpenSearch. |

## A lease that no copy ends

`RecoveryTest.restartsWithABackfillResultThatWasKeptForAPeer` needs the backfill's result to stay on disk beside newer commits.
It relied on the 30 s lease of the second replica's copy. A copy now ends its lease, so the test takes one for a third
node, which never does. The restarts and the checks are unchanged.

**Verdict: as strict.** The lease is taken at the same point and lasts the same 30 s. Its response was ignored, so a refusal would
have left no commit to keep; a refusal now fails the test.

## The campaign's layout after run 4

The reader found this change in the driver, before the run. Four regions keep their three nodes with all roles, and get four
index nodes in place of two. The farthest has five, all of which get faults. The schedule has 26 slots in place of 23, and is
drawn over the new nodes.

**Verdict: less strict than run 4, so a pass does not show that run 4's failure is cured.** That failure needed one node to hold
most of a region's shards and serve all of its twin's copies. Each node now holds about half as many, and a fault lands on a relay
in 3 of 7 draws, not 3 of 5. The same seed also gives other faults. It is stricter in its length, and in the farthest region. It is a
valid test of P1 for that hardware, and must be reported as that. The equally strict test is run 4's layout and schedule again.

## The auditor stays outside a partition between two regions

One fault of the campaign cuts the link between `ap` and home for 5 s. The driver put every machine of both regions on the two sides,
and the audit runs on a machine at home. So in run 5 the audit could not reach `ap`'s gateways for those 5 s, and reported 267 lag
violations and one of availability, all in that period. `bench`'s process in `ap` got answers throughout, with a maximum lag of 1.6 s.

The audit's machine is now on neither side, and reaches both. Every server of `ap` still loses every server at home, and the audit now
observes `ap` during the cut. Run 6 otherwise has the layout, weights and schedule of run 4, extended from 23 to 26 slots. Its links to home
had 480 Mbit/s in place of 200 while another cluster, which took about 200 of them, ran beside it for the first minutes.

**Verdict: run 5's test was wrong, and moving the auditor is as strict. Run 6 is close to run 4, but not shown to be as strict.**

- The violations are an artefact. The audit's gap in `ap` (16:44:53.2 to 58.4) matches the cut, and it counts an unanswered read as late.
  `ap` was receiving from `us-west` by 53.8, and its `bench` process had no failed request in the cut. Lag peaked at 1.2 s there, and
  `lag_ms` at 2.6 s; 1.6 s is the whole run's maximum. Only 8 of the 267 are printed, but no other 15 s period exceeds 1.4 s.
  Run 5 still has no audit of `ap` for those 5 s, so it is not a pass.
- The audit still holds `ap` to 3 s during the cut. `ap` keeps its other links, so this tests rerouting, not an isolated region.
- Node counts and roles equal run 4's. **The weights differ:** the driver gives six of `au`'s eight index nodes 50, and 100 in run 4's
  layout. That moves replicas off the 4-core nodes. The four regions with run 4's failing layout are unchanged.
- **The links are less strict.** 480 less about 200 leaves 280 Mbit/s, and all 480 once the other cluster stops, unless the cap was
  lowered then. That can shorten catch-ups and rebuilds. Report a pass with both differences; it does not show P1 at 200 Mbit/s.

The reader saw run 5's output and the current driver, but not run 6's output or link settings, nor run 4's fault list.

The author adds two facts. Run 4 did give those six nodes a weight of 50; the driver's line for its layout was replaced when run 6's was written. And the caps
went back to 200 Mbit/s after 222 s, when the other cluster stopped. By then the rebuild from home had ended, sooner than in run 4.

## The lag at which a region counts as current during a lasting fault

`LastingFault` waits until every region is current, and then demands a lag of at most 3 s from every read. "Current" accepted
the same 3 s, so it left no margin for lag that earlier faults had caused. Seeds 5900 and 13547 on `fd18727`, in simulated seconds:

| seed | newest usable probe sent | earlier partition ends, lasting fault begins | current, with lag bound | read refused |
| --- | --- | --- | --- | --- |
| 5900 | 10.35 | 12.76 | 13.26, 2.9 s | 13.37 |
| 13547 | 4.58 | 7.26 | 7.52, 2.9 s | 7.63 |

Both refusals were correct, and came less than 0.7 s into the lasting fault. In 5900 the margin was shorter than the tick interval
of 250 ms. "Current" now demands a lag of at most the time since the lasting fault began, clamped to between 1 s and 3 s.

**Why it is as strict.** The region must meet a tighter demand within the same timeout. The reads that follow keep their limit
and their duration. They start later only if the bound exceeds 1 s and reaches back before the lasting fault; a stall in that interval
is then limited only by the convergence timeout, as is every stall before a region is current. With this change
alone, seed 3540, a real defect, still fails at the same event.

**Verdict: the old checker was wrong, but the new one is not as strict in every case.**

- It was wrong. It counted a region as current before it had caught up after an outage, which P1 exempts. In replays of 5900 and 13547
  on `c11883f`, the lag bound still passes 3 s, and is at most 0.4 s within 0.9 s of the partition's end.
- **It loses one case.** A region meets the old condition with 2.5 s of earlier lag, and the lasting fault then stalls it for 10 s.
  The old checker failed that; the new one waits up to 90 s and passes. To be as strict, keep the old condition, excuse refusals
  for lag only in the fault's first 3 s, and keep reading past that time. The reader has not run this alternative.
- Neither version limits the failover time. Seed 3540 passes although `ap` gets its detour 2.6 s into the fault and its lag bound
  reaches 3.2 s (with doubled timeouts). That pass shows recovery, not P1 during the failover.
- The `ParentSelector` fix is safe, by reading: it only polls other regions in more cases, and the history, endorsement and cycle checks
  are unchanged. It does not apply if no relay of the region is ahead of the minority log node; that case still waits for the 3 s timeout.

The reader replayed the three seeds on `c11883f` only, and did not check that 3540 fails with the checker's change alone.

**That version was replaced by the reader's alternative.** "Current" has its old condition again. Until 3 s after the lasting fault began, a read may
wait for the lag to fall until that time; the reads then continue for their whole duration with no wait. The reader has not seen this code.

## A cutover to a lost shard
**Change.** `CutoverChecker` lets the read point pass a cutover to a shard that has held no tick since, if a shard of another index has.
With one index it is unchanged. `ReadChecker` still compares every response, so an incomplete generation cannot answer.

**In return.** `ProgressCheck` no longer excuses the other indexes of a region whose point waits at such a cutover. The checker cannot tell a
lost shard from one that a live node is completing; `CandidateSelectorTest` and `models/placement.pml` cover that difference.

## Second reading of the changes since `d27396d`

2027-01-08. The reader, a model that wrote none of these changes, read the changed and deleted lines of the fault tests, the
checkers and the lists of expected differences. It planted no defects in the product.

| change | verdict |
| --- | --- |
| `RestTarget` chooses the gateway with the fewest outstanding requests | **Was less strict; restored for the fault tests.** A refused connection counts for a second, so `CheckedLoad` could miss a restarted gateway's first answers. It now takes the gateways in turn itself. The audit always did. `bench` sends a paused gateway almost nothing, so its failures in a pause are not comparable with earlier runs. |
| `CatchUpLimitTest` is deleted | **Less strict, because the product is.** Nothing bounds a slow second copy's backlog any more. If the current copy then fails, the region's lag has no bound either; `guarantees.md` still said two minutes. `ShardHealthTest` checks the warning. |
| `BulkExecutorTest` becomes `CpuSchedulerTest` | **Less strict, in speed only.** It demanded a tenth of a saturated node for a rebuild, and 7.5 of 8 idle cores. Now any progress passes, and no sleep on an idle node. |
| `CutoverChecker`, a lost shard | **Less strict with several indexes, and justified.** The exemption is wider than the product's rule: it also excuses a shard that is merely late. That could cost reads, not an answer, and `CandidateSelectorTest` pins it. `ProgressCheck` is stricter in return. |
| `CutoverChecker`, re-seeds and public numbers; `CommittedHistory` | As strict. The exemption names the one record of a re-seed, which the simulation never made before, and a switch must raise the public number. |
| The simulation's faults and workload | Stricter: drains, re-seeds, rollbacks, lost nodes, a lasting fault after a relay's replacement, and writes through gateways. But the random draws have changed, so **the three older regression seeds no longer replay their scenarios**. |
| The audit's `DocumentChecker` and `IndexAdmin` | Stricter: an unknown write expires, and rebuilds are rolled back. |
| `FlowControlTest` | Stricter: the 100 ms limit now also covers the slow period and the recovery. |
| `ScatterSessionTest` becomes `RegionReadTest` | As strict. Three cases keep their numbers. The fourth demanded an internal retry within 100 ms, and now that no read fails or takes 250 ms in a pause of 7 s. |
| `LogRestartTest`, `CandidateSelectorTest`, `WriteRulesTest`, `ReadFailuresTest`, `StoredClusterIT` | Stricter: the old cases remain beside new ones, and the old archive is unchanged. |
| `RebuildIT`, `ToolCommandsIT`, `requests.txt` | As strict. Inputs follow the new refusals and features. |
| `RestSpecIT` skips four `Refresh` cases | As strict: all four were expected failures. Their first search would race the tick. |
| Its list of expected failures | Stricter. The new entries narrow a whole file to some cases, or move them to another reason. |
| `ResponseComparison` | Slightly wider, with no effect on hits or counts: `_ignored`, an empty `meta`, a boolean `_as_string`, and an absolute tolerance of 1e-12. |
| `ReferenceSearch` | Justified. A difference is excused only if OpenSearch, without its shortcuts, gives exactly Tidemark's response. |
| `KnownDifferences` | Applies only to the new generated searches, so nothing is lost. **Three rules were wider than their causes,** and have since been [narrowed](generated-differential.md#the-second-long-run). They excused any difference in a search with `time_zone` and an epoch bound, in a string with a negative fraction, or in the highlights of a response with a one-character match at the end. Most others confirm the cause with a second search or by the error's text. |

## Prefetched commits, and the deleted run queue rule

2027-01-08. These changes have had no second reader.

| change | reason |
| --- | --- |
| `copyKeepsItsFilesWhileItsPeerRestarts` checks only the files of complete commits | The next prefetch has links to the same files, and is cancelled. It still demands that the copy backfills nothing. |
| `backfillThatYieldsToALaggingPeerCopiesItsCommit` cuts over first, and awaits an indexed document | A generation that does not serve no longer starts that backfill, so the case would have tested nothing. |
| `backgroundWorkSleepsWhileOtherProcessesSaturateTheMachine` is deleted | So is [its rule](cpu-scheduler.md#the-run-queue-rule-is-deleted). |

## An unobserved first point

2027-01-08. `CutoverChecker` is less strict in one case, which seed 207784 showed to be no cutover. It exempts a shard if a relay of that
region had accepted a candidate between the two observed points, the shard was active there with public number 1, and it has been
active in every catalog since. Had a gateway seen that candidate as a point, the step from it would have passed before, too. `CutoverCheckerTest`
demands the violation when any one of the three conditions is false.

## Second reading of the changes from `89494a8a` to `61c3ca4d`

2027-01-08. The reader, a model, read the changed and deleted lines of the tests, checkers, simulation, models and load client. It planted no defects
in the product. It wrote only the audit's bursts and periodic rollback of a region, and `DemoIT`'s process count, which have had no second reader.

| change | verdict |
| --- | --- |
| `CutoverChecker`, an unobserved candidate | **Exempts one more case, and is justified.** Had the checker seen that candidate as a point, the old rule would have accepted both steps. It is slightly wider than that, since one relay's register suffices. It applies only to an index's first generation in a region that never left it, and `ReadChecker` still compares every response. |
| `KnownDifferences`: `top_hits` in over 256 buckets; an unindexed text field beside synonyms | **Wider than their causes; not narrowed.** The first trusts Tidemark's error, and should count the buckets of OpenSearch's response. The second does not check that the word has a synonym. Each can hide a wrong 400, but no wrong hits. |
| Its other new rules | Justified: each demands agreement on a second search, or after joining adjacent tags. That for `sort: frequency` would miss a wrong truncation to `size`. The rule for the term limit is gone. |
| `ReadRetries`, `ElasticdumpCopy` | **Less strict in availability only.** The differential test repeats a read that got 429, up to 30 times. The answer is compared as before. |
| `OpenSearchDifferentialIT` becomes `FixedComparison` | The same numbers of generated searches and writes, from other random draws, and more endpoints. The short run no longer uses the optimizing compiler. |
| `.ci/previous-release` moves from `89494a8a` to `e42126fa` | **Less strict, and justified:** neither is released. A message between log nodes changed without a new protocol version. In an upgrade from `89494a8a`, the first new node logged a `NullPointerException` for each such request, and was not green within 30 s. `MembershipIT` now upgrades between two nearly equal builds, so it shows the procedure, not compatibility. |
| `RecoveryTest` is split | As strict. `copyKeepsItsFilesWhileItsPeerRestarts` now covers only finished commits, and still demands some, and no backfill. `backfillThatYieldsToALaggingPeerCopiesItsCommit` now runs after the cutover, so it no longer covers a generation that is being built. |
| `CpuSchedulerTest` | The case for a machine that other processes saturate is deleted with that behaviour. |
| `ResponseLimitsTest`, `TickPolicyTest`, `DiskBudgetTest`, `CutoverIT`, `NodeFailureIT`, `BackupIT`, `ToolCommandsIT`, the expected failures of `RestSpecIT` | Stricter. The first no longer demands that the refused items are the last ones, but counts every item. |
| The simulation's `DiskFaults` | Stricter: an old disk can come with its matching witness. |
| The models | As strict. No configuration is removed. `UNMERGED_MOVE` is a new expected violation, which the fault model states. |
| `ConnectionPool` | As strict: a request still fails at its deadline, and a late response is discarded. Only its connection closes later. |
| `bench`, `DiskFaultIT`, `LogRestartTest`, the WAN emulator | Renames only, apart from a progress line that now counts timeouts. |

## Second reading of the changes from `67681933` to `d8a3a6db`

2027-01-08. The reader, a model, wrote none of these changes. It read the changed and deleted lines of the tests, expected failures, checkers, simulation
and models, and those of the reproduction scripts since `29a18394`. It also compared the scripts added since then with the testers' originals. It ran nothing.

| change | verdict |
| --- | --- |
| `ReadPointSimulationTest`, `RelayReplacementTest`, `RelayRegionLinkTest` and `RestartAfterCutoverTest` wait up to 31 s longer | **Less strict in availability only, and justified:** that wait is the accepted cost of the expiring witness. It is added only where a relay lacks both a peer and a usable witness. Seeds and safety assertions are the same. The unchanged `stopsReadsWhenCutOffWithOneRelayDownAndOneRestarted` **lost its force**: its 3 s now lie inside the wait, so it should observe 34 s. |
| `NodeFailureIT` starts the cut-off region's relays first | **Less strict, for the same reason.** Two such relays now resume only within 30 s. |
| `read_point RESTARTS=3 ONE_GATEWAY` is a new expected violation | **An open bug, not a limit by design.** It removes no rule and keeps the old assumptions. The search with four restarts holds under the new assumption `MERGED_LOSSES`. No configuration that held is removed. |
| `read_point`: `UNMERGED_MOVE` holds, with two explicit machines | Stricter, and it is violated without the expiry or the wait. Only relay 0 moves, and it restarts first, so a peer's fault before the first move is searched only with four restarts. |
| `log_restart` | Stricter. Progress goes unchecked only where a majority of disks is lost, which no older configuration allows. |
| `upgrade_load_in_mixed_cluster.py` accepts a `load` that refuses a mixed cluster | **Less strict; not yet replaced by one as strict.** The refusal is right, since the alternative can overwrite later writes. But the script now passes if no `load` works during an upgrade. It should demand that the `load` of 0.2.0 saves both rows. |
| `upgrade_strict_field_unindexes_document.py` accepts a 400 for the new field | **Less strict in availability only, and justified:** 0.2.0 refuses that write too. An accepted write is checked as before, and the control still demands 200. |
| `search_cache_drops_best_phrase_hits.py` | **Less strict than the tester's script,** which also compares a count under `min_score` before and after the flush. That check should be added. |
| `PinnedViewsTest.boundsTheNumberAndTheHeapOfPoints` | **Less strict, and justified:** it demanded that growth closes every point, which was the bug. If the copy to disk fails, the oldest point now stays, even above the heap limit. |
| `AnalysisLimitsTest`, `LuceneWriterTest` | **A higher limit, and justified.** A replica of indexing version 1 must index a saved document, so its ceiling is 16,000,000 tokens. Home must still refuse more than 2,000,000. |
| `KnownDifferences` | Stricter: the old rules now confirm their causes, including the three that the last reading criticized. **One new rule is justified:** it demands that OpenSearch's integer sums are the low 32 bits of Tidemark's, and agreement without `mode`. |
| `flow_slow_second_copy.py` gains `--low-min-rate` | As strict without the option, and then it still fails. A pass with the option does not close the bug. |
| `OrderChecker`; the simulation's `DiskFaults` | The first is as strict: it demands exactly the catalog without indexes that shard streams now carry. The second is stricter: a relay returns to an earlier machine even without a merge. |
| `BackupIT` | Stricter. Its `load` exits with 1 for one added row that the restored home rewrote, and the counts and the old documents are checked. |
| `TopHitsTest` | As strict. The Berlin row had asserted a wrong bucket; `requests.txt` now compares that interval and zone with OpenSearch. A new row keeps the bucket in two parts. |
| `CandidateSelectorTest`, `FetchBudgetTest`, `RatisConfigurationTest`, `WireSchemaTest`, `ShardHealthTest`, `TopologyGossipTest`, the other fixtures | As strict. They follow new parameters and types. |
| `ElasticdumpCopy`, `GeneratedComparison`, `OpenSearchDifferentialIT`, `GatewayRoleTest`, `SearchFixture`, `PackageIT`, `StoredClusterIT`, the expected failures of `RestSpecIT`, `logfaults_file_error_campaign.py` | Stricter. `StoredClusterIT` deletes witnesses only before its first start. |

## Second reading of the changes from `d8a3a6db` to `0e6d12bf`

2027-01-08. The reader, a model, wrote none of these changes. It read the changed and deleted lines of the existing tests, models and reproduction
scripts, but not the new scripts. No checker changed. It ran nothing, and found nothing less strict.

| change | verdict |
| --- | --- |
| `stopsReadsWhenCutOffWithOneRelayDownAndOneRestarted` | **Objection met.** It observes 3 s beyond the wait, with the same tolerance of 100 ms. |
| `upgrade_load_in_mixed_cluster.py` | **Objection met.** Through each node where the new `load` refuses, that of 0.2.0 must save exactly both rows. |
| `search_cache_drops_best_phrase_hits.py` | **Objection met.** It compares the count under `min_score` before and after the flush. |
| `read_point` | **Objection met** in the comments, which now call `RESTARTS=3 ONE_GATEWAY` an open bug. The model is unchanged, and the bug is not fixed. |
| `flow_slow_second_copy.py` | Unchanged. Its bug is still listed as open, as the last reading demanded. |
| `ElasticdumpCopy` expects a version conflict for a copy onto a deleted id | As strict. The copy must still fail, and the message shows that it had kept version 10. `ApiContractIT` still covers `document_deleted_exception`. |
| `clients_elasticdump_outage_drops_documents.py`, `clients_migration_steps.py` | As strict. The rows gain the `_version` that the guide's command needs, and `start_opensearch` moved unchanged. |
| `core_local_rebuild_uses_wan_after_pause.py`, `readpoint_full_disks_stop_reads.py` | As strict without their new options, which add the cases that remain open. |
| `HeapBudgetTest`, `GatewayRoleTest`, `PinnedViewsTest`, `SearchFixture` | The old cases are as strict. The first gains an expected failure for an open bug. |
| `ReadFailuresTest`, `SearchBudgetsTest`, `DeleteByQueryTest`, `DocumentReaderTest`, `bin/test` | Stricter: they only gain checks. |

## Eased tests, restored

2027-01-08. Each new test passes on the product, and fails with the defect in the last column, which was planted in a copy of the code.

| what was no longer checked | test | planted defect |
| --- | --- | --- |
| `CutoverChecker` also excuses a cutover to a shard that is merely late. | `RecoveryScenarioTest.cutoverWaitsForALateShard…`: the only holder is short of CPU for 4 s, and another index is past the cutover. The point must stay before it, and the old generation must answer. | A switching shard abstains where it should block. |
| Regression seed 1,481 | `CandidateSelectorTest.startsARegionAtARolledBackGenerationOnlyWithEveryShard`, which existed | A new region ignores the public number. |
| Regression seed 3,540 | `FailoverLagTest.boundsTheLagWhenARegionReachesOnlyAMinorityLogNode` | One log node that lags keeps a relay from polling other regions. |
| Regression seeds 5,900 and 13,547 | `ProgressCheckTest`: 2 s of earlier lag pass if they end 2 s into the fault, and are reported if they end after 4 s. | The check has no grace period. |
| The failover time | `FailoverLagTest`: the leader or the WAN relay is killed, paused or isolated, or the link to home is cut. For 8 s every other gateway must answer every read, with at most 3 s of lag. | Only that of seed 3,540 |
| A copy keeps an unfinished commit while its peer restarts. | `RebuildPeerOutageTest`, for the original 8 s | The copy does not wait for its peer. |
| A backfill of a generation that does not serve yields to a lagging peer. | `RebuildPeerOutageTest`, with the original lag and limit of 9 s | A stopped backfill raises the position that a source needs. |

The four regression seeds are removed. The highest lags in `FailoverLagTest` are 1.0 s for the leader, 0.5 s for the WAN relay, 0.9 s for the link
and 1.5 s for the minority log node. The simulation's election is a model of about 0.5 s, so Raft's own time is not part of them.

**What we had wrong.**
- `RelayTreeTest.feedsThroughAnotherRegionBeforeTheLeaderTimeout…` was taken to cover seed 3,540. It passes with the planted defect.
- Earlier scripts of the checker's false alarm had passed without its fix. The new one overstates home's position to the probes, which
  lets the lag bound grow for a chosen time while the stream flows.
- Both cases of `RebuildPeerOutageTest` first failed on a node that also had to restore the serving generation, and pass on one that has only the
  new shard. They wait on counters of the whole node, so the other restore probably ended those waits too early. We did not trace it.

**What remains.**
- `CutoverChecker` is unchanged, so random seeds still cannot tell a late shard from a lost one. "Lost" is one relay's view of its reports and
  timeouts, which the checker would have to reimplement.
- Its second exemption is right to need only one register. `CandidateSelector` decides whether an index switches from the catalog at its own relay's
  register, published or not (`goesOnWithoutADeadShardOnceTheRegisterHasPassedItsCutover`), so a checker that demanded two would report correct runs.
  It is still wider in one respect: it accepts the register of any relay of the region, and does not know which relay selected the point.
- A copy waits for its peer only as long as its transfer has lasted. An unfinished commit of a short transfer is discarded by design, so the
  original assertion on every file cannot return.
- On four cores or fewer, `AuditIT` still allows 15 s of lag, since the timers run five times slower, and demands green health only at 30 writes/s.
  Its case at full load is skipped on larger machines, and we have no record of a run of it. CI has 32 cores, and runs 200 writes/s with 3 s.
- `LogFaultSequenceTest`'s one timeout left no log, so its cause stays unproven. The lag of `AuditIT` (4.3 s) and `DelayedDeliveryIT` (5.7 s) under
  140 to 440 runnable threads is still not profiled ([ci.md](ci.md)). We did not repeat that overload. No limit of the three has changed.
- `SharedLinkTest` still gives its backfill 16 s to ramp up, for the reason given above. `CpuSchedulerTest` demands only 0.1 s of CPU in 30 s for a
  rebuild beside queued searches, not the former tenth of the node.

## Second reading of the changes from `4866d0b6` to `8c9cbce2`

2027-01-08. The reader, a model, read the changed and deleted lines of the existing tests, fixtures, models and scripts. It ran no model, script or
campaign, and did not read most added cases. No checker's rule changed. It wrote the tests of the previous section, which have had no second reader.

| change | verdict |
| --- | --- |
| `FlowControlTest`, three cases of a region below `write.min_rate` | **Less strict in write latency, which is the fix's cost.** An acknowledgement may take 1.5 s in two cases and 6 s in the third, in place of 100 ms. After an objection, two demand 100 ms again once the slowdown is detected, and the capacity of 300 has a test again. `recoversSoonAfterRegionHasBeenVerySlow` keeps 1.5 s throughout. Stricter in lag for a capacity of 1,000. |
| `CatchUpLimitTest`, restored | Stricter than the deleted test: 3 s in place of 120, on the real `FlowControl`. Its last case still demands that a copy which is minutes behind, at under half of the write rate, holds back no writer. |
| `read_point`, the searches with `MOVES` | **Less strict.** Both searches with two concurrent gateways are gone, and so is that with four restarts of any relay, because the larger model did not finish them. `ATOMIC_READS` cannot show a read that spans a move, which is now checked only with one gateway and two restarts. After an objection, one such search is `quick` again. |
| `read_point`, the other searches; `log_restart` | Stricter. Two expected violations must now hold, `MERGED_LOSSES` is gone, and each new rule has a flag that violates it. |
| `point_advance` excuses a copy in the state `PASSED` | As strict. Only new transitions reach that state, and the old ones keep their assertion. |
| `CpuSchedulerTest` | As strict for the new rule, which throttles a rebuild where the old one suspended it. The case of its live stream was lost, and is back after an objection. |
| `DiskBudgetTest` | As strict: a merge that does not fit must abort, where it had to wait. An expected failure is now a test. |
| The index module's `SimulatedRegion` | **Exempts one more case, and is justified:** a replica may fail if it reports a lack of space, and its process has had disk pressure. |
| `rebuild_loops_on_small_disk.py`, after a failure | **Less strict, and justified.** Its limit of two deletions now applies to each generation. The third had been counted across the new and the retained one. A loop still fails it, but the rerun did delete the retained replica twice. |
| `search_many_points_closed_under_writes.py`, after a set-up failure | **Less strict.** Its writer now repeats a 429, but no longer checks the bulk's `errors`, so it would pass if every item were refused. It was not rerun. |
| `homelog_leader_fails_during_catch_up.py` | As strict by default. **`--lag-only` is less strict**, and shows only the fixed part of bug 67. |
| `operator_export_lacks_expired_tombstone.py`, `operator_export_tombstones_and_late_load.py` | As strict about a wrong result. The first also passes if `export` refuses, names the cause and leaves no file; its control must still succeed. |
| `MappingChangesTest`, `magento.json` | As strict, but **one request that was accepted must now be refused**: adding the date field `news_from`. The searches are unchanged. |
| `InitCommandTest`, `ClientExamplesIT`, `ReorderBufferTest`, `FrameSenderTest`, `TailProbeTest`, `WriteRulesTest`, the other fixtures and scripts | As strict. They follow new parameters and larger positions, or gain options and type annotations. |
| `BackupIT`, `StoredClusterIT`, `CatalogChangeResendTest`, `TopologyGossipTest`, `upgrade_load_in_mixed_cluster.py`, `library_power_loss_campaign.py` | Stricter. The last had exited with 0 after a violation. |

These had had no second reader:

| change | verdict |
| --- | --- |
| `ModelRelay` since `67681933` | As strict. The retention is a field with the old default. |
| `IndexNode` and `SimulatedNode` since `67681933` | As strict. They follow the product's parameters, and add a hung disk, which only fixed scenarios inject. Every call of a checker is unchanged. |
| `ResponseLimitsTest` in `a2618565` | Stricter. It drops only the order of concurrent items, and counts all 256 items and every bucket of the answered ones. |

### `five_region_campaign.py` in place of the campaign on separate machines
- **Stricter** where that campaign was eased: its writers use gateways that get faults, the links keep 200 Mbit/s, no drawn fault is skipped, and
  too few faults of any kind are an error. Bench does prefer the gateway with the fewest outstanding requests, so a paused one holds few writes.
- **Objection met.** At first the listings could answer 503 for any time, because bench allows failures and the audit reads only its own index.
  Probes now search the listings, and a write outage has a limit of 10 s.
- **Not restored:** a region's next fault waits for green health, so none is aimed at a log node's recovery. The old driver skipped
  those faults, and they show bug 67.
- **Less strict** in load, which one machine limits, and in bench's lag limit of 60 s. The 3 s are checked on the audit's writes.

After that reading, `search_many_points_closed_under_writes.py` checks the items again: it tolerates only 429, and demands 30,000 saved writes. That edit, and the
reader's own changes to `ClusterSimulationTest`, `RecoveryScenarioTest` and `SizedRegion`, have since been checked by a model reader
([verdicts](#second-reading-of-the-retention-limit-the-bulk-check-and-the-restored-simulation-tests)).

## `ReadAvailabilityTest`'s cut past retention

2027-01-08. Since `89b4b704`, four cases failed in their set-up, which demands a gap after a cut of 12 s: the region replayed the log instead, and was current
within 0.5 s. The writes were the same on both commits, and they barely fill one segment of 16 kB. We infer that the relay now subscribes just before that
segment is deleted. The test now also expires segments after 8 s. Its cut, load and assertions are unchanged.

A build that always skips to the wall clock's position (bug 26) ran the cluster tests once. `CutoverIT` fails on it, since it must start below 2^32, so an
unforced jump at its first write would fail it too.

## Second reading of the retention limit, the bulk check and the restored simulation tests

2027-01-08. A model reader that wrote none of these changes read them, and ran nothing.

| change | verdict |
| --- | --- |
| `ReadAvailabilityTest`'s retention time of 8 s | As strict. The cut, load, seed and assertions are unchanged, and the set-up still demands a gap. |
| `search_many_points_closed_under_writes.py` in `2d4be5d9` | Stricter than its parent: it checks every item, and demands 30,000 saved writes. It still tolerates 429, as it has since `ab2003d3`. |
| `ClusterSimulationTest` in `7a6ce52f` | As strict with the scripted cases in `CandidateSelectorTest`, `FailoverLagTest` and `ProgressCheckTest`; alone, it loses four seeds. That those no longer replayed their faults, and that the cases fail with planted defects, is taken from the record above. |
| `RecoveryScenarioTest` in `7a6ce52f` | Stricter. It gains the case of a late shard, and the old cases keep their steps and assertions. |
| `SizedRegion` in `7a6ce52f` | As strict. Only the visibility of `addNodes` changes. |

## Second reading of the changes from `ef892978` to `a5ed97a0`

2027-01-08. A model reader that wrote none of these changes read the changed and deleted lines of the existing tests, fixtures, models and scripts,
and compared the testers' scripts with their copies. It ran nothing, so results of runs are the authors'. No seed and no checker's rule changed.

| change | verdict |
| --- | --- |
| The simulation's `LogNode`, after a failure | Stricter in the random scenarios, half of which gain jumps of positions. **In the fixed scenarios, `d05807b4` is less strict than its parent, without need:** it removed the jumps after seed 2 of `RestartedReplicaTest` had failed. That restores their original workload, but the failure is not fixed, and no expected failure shows it. |
| The new `ReadAvailabilityTest.doesNotWaitForTheWholeReplay*`, after a failure | Valid for bug 246. **Their CPU rate went from 25 to 0.1 before their commit,** because two cases failed with the fix too: a shard slower than the writes stalled the other index. No expected failure keeps that workload. |
| `CutoverIT`, `RebuildIT` | As strict at the 32-bit boundaries, which the low bits still cross. **`CutoverIT` is less strict about jumps:** above 2^52 it cannot detect an unnecessary one. That is justified, since a first write before every region's report may jump. `LostHistoryGuardTest` checks the rule. |
| `BackupIT` | As strict. The inverted assertion had held only through bug 26. Its refresh at a repeated position is now tested in `RefreshWaitTest`, without real processes. |
| `ReplicatedLogTest.handsOverWhileAReadOfItsStateHangs` | As strict for the new rule: the hung node must not count as recovered. Writes must still succeed during the hang; convergence is checked only after it. |
| `HeapBudgetTest` | Stricter: an expected failure is now a test from 1 to 4 GB. One pool may exceed its 256 MiB by 1 MiB, its share of the remainder. |
| `partition_late_index_delete_loses_writes.py`, after a set-up failure | As strict. It cuts both links, so that the first delete fails. The check is unchanged, and it still shows the loss on 0.2.0. |
| `clients_migration_replays_refused_writes.py`, against the tester's | **Less strict in workload, and justified:** it pauses the feed and resends deletes, as the corrected guide demands. The comparison is unchanged. |
| `clients_migration_copy_into_used_index.py`, against the tester's | Likewise, it deletes the index before a repeated copy. Stricter otherwise: it adds an alias, and the reverse copy must succeed and match in every document. |
| `point_advance`, `RestoredHomeTest`, `ReseedPlannerTest`, `FollowerAppenderTest`, `ApiContractIT`, `DocumentReaderTest`, `stress_accepted_documents_delay_replicas.py` | Stricter. They keep their cases, and gain a fault, cases or assertions. |
| The other tests, fixtures, scripts and copies | As strict. They follow new parameters, share support code, or gain cases and options. |

## Changes since `9eb06a8a`

An independent model read the changed lines through `64c69b97`, and found no limit, timing, workload or seed eased. It did not read the change of `CommandAliasTest`.

- `HomeRoleTest.suspectsARollbackOnALeaderThatHasNotRestartedWithTheMajority` replaces the unit test of 254, whose rule the fix of 269 removed. It is less strict: it has no second restart, and does not assert that an ordinary failover sets no mark. The script of 254 is unchanged.
- `FrameSenderTest` keeps its assertion on an echo of the previous process, and adds that the credit is refused (277).
- The mock gateway of `CommandAliasTest` answers the route that `load` now uses (263). `SearchServer` answers catalog requests (259).

## Changes since `00d47870`

An independent model read the changed lines of every existing test, checker, model and script through `493a21d7`. It did not read the five deleted scripts. It found no limit or timeout eased.

| change | verdict |
| --- | --- |
| `AddedFieldTest.refusesADeletionThatMissesAddedValues` | **Was less strict; restored.** Its last query was dropped when the rule changed. It now demands the refusal. |
| `RebuildTest.usesIndexingVersion3Once...`, deleted | **Was less strict; restored.** It also showed that a rebuild raises the indexing version, which `StoredCatalogTest` now checks for the layout. |
| The audit's `Workload` | **Less strict on a cluster of version 0.3, and justified:** the rules may change during such a run, so it sends no equal or adjacent external versions. `WriteRulesTest` covers those under both versions. Stricter on 0.4. |
| `history_checker.py` | Justified. It cannot predict a versioned write after a versioned one with an unknown outcome. It lacks the rules of 0.3. |
| `CutoverChecker`, `IsolatedPowerLoss`, the simulation's `IndexNode`, `placement.pml` | As strict for the earlier faults. Each exemption needs a restore of an index or of home. `INDEX_RESTORE` changes the faults of existing seeds. |
| `ClusterSimulationTest.reproducesAnOpenBug`, deleted | Stricter. It skipped a passing seed; three fixed scenarios must now pass. |
| `RestoredHomeTest`, `ServedHistoryTest`, the two scripts of 251 | Stricter on safety. They no longer demand service beside a dead relay after home's reboot, which was [297](bugs/297-old-relay-disk-vouches-for-rollback.md). `RestoredHomeTest` supplies the read point itself, so it does not test the registers. |
| `PartialUpdateTest`, `DottedPathResolverTest`, `RebuildTest`, `WriteRulesTest`, `StoreModelTest`, `HistoryTest`, `LogRecoveryTest`, `DocumentStoreTest`, `BackupIT`, `ElasticdumpCopy` | As strict, under the changed rules. |
| `PackageDependencyTest` | As strict: the gateway's pom bans those modules. |
| `WireSchemaTest`, `wire-schema.txt` | As strict. 0.3.0 sends the 16 removed requests only to a leader of 0.2.0. The reader itself then made the test skip components with `@JsonIgnore`. |
| The tests and scripts for peers of 0.2.0, deleted | Justified, with that code. |
| Scripts with `--skip-exports` or `--before-load` | As strict. The options keep their order of events, so only `BackupIT` runs the default order. |
| The others | As strict. They follow new signatures, or gain cases. |

Two new tests changed after a failing seed. `LostTickTest` waits 8 s before its restore, so it omits a restore while a replica reopens the point. `FeedReplayTest`, which the reader did not read, excludes more replays.

## Changes since `493a21d7`

An independent model read the replaced and deleted lines of existing tests, checkers and models through `b0190f28`, and ran none of them. No script changed, and no limit or timeout was eased.

| change | verdict |
| --- | --- |
| The simulation's `Workload`, after seed 943 failed | **Less strict.** After its first re-seed it releases every write hold within a second, until the run ends. One release per re-seed is justified. A hold that returns after its release, or has no cause, no longer fails such a run. |
| `SlowLinkTest.keepsACongestedParentThatIsBrieflySilent` | **Its fault changed, and that is justified.** The same assertions hold for a stall of the WAN connections, which the pause stood for. It no longer checks that a parent is kept through a pause of 900 ms. |
| `FaultKind.SLOW_NODE`, which replaces `SLOW_DISK` | It adds a slow CPU and a slow network. **A slow disk is drawn a third as often,** and fixed seeds that drew one now have other faults. |
| `point_advance.pml` | As strict in the earlier states. Its final assertion is relaxed only under the new `has_lost_shard`, which also gains a safety assertion and a variant that must violate it. |
| `ReplicatedLogTest.abandonsAtOnceATermThatItsStalledStateCannotStart` | As strict. The real monitor must abandon the term within 2 s, which is before the stall of commits would end it. |
| `BackupIT`, `LostHistoryGuardTest` | As strict. They release the new hold before they write, and `BackupIT` first asserts its 429. |
| `CandidateSelectorTest`, `FlowControlTest` | As strict. They name `OPENING` where it was inferred. |
| `WireSchemaTest` | As strict. It follows `@JsonValue`, against an unchanged `wire-schema.txt`. |
| The benchmark's `ResourceSampler` | It now counts from a `wan_bytes` of 0. Against 0.3.0, a change of leader can therefore count bytes twice. |
| `StoredClusterIT`, `RecoveryScenarioTest`, `RefreshWaitTest`, `WriteClassifierTest` | Stricter. They keep their cases, and gain cases or assertions. |
| The others | As strict. They follow new names, packages and signatures. |

By its author's account, the new `LowPriorityTest` allows 5 s for a recovery instead of 3, after a failure with a new controller.

An independent model read the changed lines of the existing Java tests and of the simulation's faults through `7edd6ad3`. It found no limit or timeout eased.

| change | verdict |
| --- | --- |
| `FaultKind.SLOW_NODE` replaces `SLOW_DISK` | Broader, but **a slow disk is drawn a third as often**, and the further random draw changes the faults of existing seeds. |
| `BackupIT.reseedsTheRegionsFromAnEmptyHome` | Stricter. It demands the hold before it runs `resume-writes`. |
| `LostHistoryGuardTest` | The same assertions. It releases the hold before every write, so it would miss a needless hold. Where a region reports a mismatch, `LostWriteDetector` now skips the positions before the guard does. |
| `WireSchemaTest` skips `@JsonIgnore` | As strict. `WriteForwarderTest` checks that the component is not encoded. |
| `GatewayRoleTest`, `AddedFieldTest`, `LocalCommandIT` | Stricter. |
| The consensus tests, `SimulatedChannel` | As strict. Packages, visibility and options changed. `MAX_PENDING_ENTRIES` keeps its value. |

The reader itself made two changes, which have had no second reader:

- `BackupIT.checkMismatch` waits for the first relay's log line. The test was wrong: each relay probes home on its own timer, and any of them satisfies the earlier waits.
- Four scripts that write after lost log disks run `resume-writes` first.

The simulated operator now releases one write hold for each re-seed (`b6b03823`).

## `d5c60842`, `b6b03823` and `e793b852`

An independent model read them.

| change | verdict |
| --- | --- |
| `BackupIT.checkMismatch` waits for the log line | As strict: it demands the same line of the same relay, and nothing promises an order among the relays. |
| `resume-writes` in the two `operator_min_watermark_*` scripts | As strict with the trigger. **Their controls were weaker,** because they would have released a needless hold after a plain restart. They no longer run the command. |
| `resume-writes` in the two other scripts | The same assertions. But `operator_export_after_lost_majority` thereby avoids the documented load during a hold, which [failed](bugs/467-load-awaits-region-without-read-point.md). |
| The simulated operator releases one hold for each re-seed | Stricter than releasing every hold. A re-seed that begins none still releases one later hold of any cause. |
| `LoadRetryTest` answers the health request | As strict: the sequences and assertions are unchanged. That request always succeeds, so its retry is not tested. |

## Attribute updates, access paths, log regions and zones

An independent model read the changes since `e793b852` that are named here. It did not read new tests, or those of the merge policy and the codecs.

| change | verdict |
| --- | --- |
| `CutoverChecker` accepts a cutover at the tick of another index's deletion | The old checker was wrong: the architecture of 0.3.0 states that rule. **The new one was too lenient,** because it accepted any index of the catalog, while the selector needs one with a replica. The reader added that the region must have held a tick of it. It still does not check that the replica is live. `docs/guarantees.md` does not say that a deletion counts as an advance. |
| `ReplicaScoresTest`'s fixture writes the new format first (`4aa22fe0`) | As strict: it still asserts that both formats are present. The order is the reverse of an upgrade's, and a shard has two segments on disk instead of several. |
| The controls of the two `operator_min_watermark_*` scripts | Stricter: a needless hold now fails their write. Read, not run. |
| `RebuildRecoveryTest.copyKeepsItsFilesWhileItsPeerRestarts` | As strict while the peer is down. **Weaker afterwards,** with reason: the copy may backfill a gap, but no node may start from position 0. It does not assert that a gap exists. |
| `SegmentCacheTest` is replaced by `AccessPathsTest` | Leases and eviction are covered. **No test there warms another generation:** every segment has generation 1. |
| `ExecutorEquivalenceTest` | Stricter: sources and nested buckets are now compared with the exhaustive search. |
| The gateway's `SearchFixture` forces all paths | The same assertions. Searches without paths now rest on `ExecutorEquivalenceTest` and on fixtures with a cache ratio of 0. |
| `AggregationCacheTest` | Broader. One tick replaces 200 documents, where three did. |
| `SearchParametersTest`, `TermExpansionsTest`, `LuceneWriterTest` | As strict. What they dropped concerned the deleted cache. |
| `BufferedIndexTest` moved into `FlushScheduleTest` | The same rule. The test now ends the flush itself, so it would miss a writer that never does. |
| `StoreModelTest`, `DocumentStoreTest`, `DocumentCodecTest`, `ShadowLeaderTest`, `SourceMergerTest` | As strict, or stricter. |
| `FeedReplayTest`, `WriteRulesTest`, `PartialUpdateTest` | The same expected sources, read through the product's own patch code. |
| The simulation's `WriteChecker`, and the audit | Stricter: both check sums of increments. Every seed's run has changed, so one that once found a bug may no longer reach it. |
| The consensus and channel tests | As strict. Only constructors and fixtures changed. |

## The cutover checker, packet loss, increments and the relay model

Another independent model read these changes, and ran nothing.

| change | verdict |
| --- | --- |
| `CutoverChecker` needs a held tick of the deleted index (`d61fc13a`) | Stricter: it only narrows an exception, and a new test covers the excluded case. It remains more lenient than the selector, because a tick held at any earlier time counts. It is stricter in one case: the selector also counts a live replica that has never held a tick, so a seed could fail there. |
| `PacketLossTest` warms up for 11 s, not 8 (`96f4cc6d`) | The same limits and measured intervals. **Weaker by 3 s on the start of parity,** which the same commit delays by 2.5 s. An earlier failure, 320 ms against 300, has no established cause, so the longer warm-up may hide it. The test has one seed, and bounds no lag during the warm-up. |
| Its two other tests wait 3 s longer | As strict on lag, whose maximum covers the whole run. The suspension may come 3 s later. Neither asserts that parity was active before its fault. |
| `SlowNodeTest` | Stricter: the expected failure is now an ordinary case with the same limits, and three cases are new. |
| `FlowControlTest`'s two tests of paced increments | Both are new, and no other assertion changed. The first passes only because its leader's age was raised from 1 s to 5 s after a failure. The second keeps the failing case, so [bug 410](bugs/410-new-paced-feed-is-throttled.md) is not hidden. It accepts any low-priority bulk, and so would miss a partial fix. **The first discards the latencies of the ramp's first 2 s,** for no stated reason. A variant at a tenth of the scale also failed, and was not kept. |
| `models/relay_replacement.pml` merges twice, and takes a floor only from complete registers | The same assertions. Each new guard has a configuration without it, which must fail. The code has both guards: `MaxRegister.finishRound` always runs a further round after both peers have answered, and `RegisterRecovery.finishMerge` counts the last round's registers. **One assumption did not hold:** the model reads home's position after the merge, and until `85ceac89` the code [accepted an earlier probe](bugs/520-old-disk-during-relay-replacement.md). The model has neither witnesses nor the override. |

## The simulation, the audit, and the tests of log regions and zones

A further independent model read these changes since `e793b852`, and ran nothing. Apart from `CutoverChecker` above, no checker has lost a check, and no seed range or timeout has changed. It did not read the checks of `bench`.

| change | verdict |
| --- | --- |
| `WriteChecker` and the simulation's `Workload` | Stricter: the three earlier checks also cover attribute updates, and each sum is computed independently. **Nothing requires that an increment is saved,** so a home that answers every script with 400 would pass. |
| `CommittedHistory`, `MemoryShardStorage`, `OrderChecker` | Stricter on `contentSeqNo`, and on an update without its content. The reference and the replicas both use the product's patch code. Only `price` and `views` are checked independently, so a patch that corrupts `tags` would pass. |
| `LogGroup` readmits former members, and returns the leadership to home | As strict: its rules of commits and majorities are unchanged. It models both steps, so these seeds do not test Raft's implementation of them. |
| `Scenario`, `FaultInjector`, `PersistentFault` | As strict: the earlier seeds keep their topology, settings and fault kinds. |
| `NodeLoss` uses `Topology.findDrainRefusal` | The same drains for a log in one region. Seed 1000000280 was fixed by a refusal in the product. That seed is outside the tested range, but `HomeMoveTest` asserts the refusal. |
| `ClusterSimulationTest` | The 1,000 seeds keep their assertions. **The two new ranges lack the minimum of `exactReadCount`, and nothing requires that a `HOME_MOVE` is accepted or finishes.** `ZoneLoss` does require progress, replacement and recovery. |
| The audit's rules and their tests | Stricter: `views` is part of each compared state, and a 400 for a script is a violation. It is read only from `_source`. A saved history may now lack any primitive field, not only `viewCount`. |
| The audit's `Workload` | Increments take a fifth of the draws, and `AuditIT`'s rate is unchanged. So **every earlier kind is a fifth rarer:** deletes fall from 5% to 4% of the draws. |
| `PlantedDefectTest`, `Checkers`, `PlacementFixture` | As strict: only signatures changed, or helper methods moved. |
| `ClusterConfigTest`, `MembershipTest` | As strict for the new rule. A log node outside home is now valid, and its refusal under cluster version 0.3 is still asserted. The changed configuration row now expects the same error as the row above it. |
| `RandomShards`, and the memory assertions of `ExecutorEquivalenceTest` | As strict: the limit, use and release are asserted for the one remaining budget. |
| `ShardEquivalenceTest`, `ExhaustiveSearch` | New coverage. The rule for `brand` serves the assertion that every access method is used, and relaxes no comparison. **Metrics omit the sum,** which a tolerance would allow comparing. Expected sources and buckets come from the product's executor without access paths. |

## With bug 540

Three tests of `RebuildTest` whose rebuild hides a field send two more reports, because that cutover now has two steps. Their assertions are unchanged, and one is added.

## Changes of a definition without a rebuild

| test | change |
| --- | --- |
| `SequencerTest.validatesAgainAfterCatalogChange` | It took the first catalog after the creation for the deletion. A catalog of written paths now precedes that, so it looks for the catalog that lacks the index. The assertion is the same. |
| The simulation | One seed in four also adds fields about once a second, and every read checks its layout. The catalogs of written paths change the schedule of every seed. |
| The audit | It also runs consumers of the change feed, and changes synonyms every 3 s. No earlier request is rarer. |

## Merges by search cost, and compressed sources

| test | change |
| --- | --- |
| `ShardMergePolicyTest` | A result may take a quarter of the memory instead of an eighth, so two memory sizes are halved. The limits in bytes and the assertions are the same. |
| `CompressedSourceFormatTest` | It runs below cluster version 0.4, the only case in which that format is still written. `SourceFormatTest` covers the new one. |

## Paced increments under a new leader

`FlowControlTest`'s expected failure for bug 410 now passes as `keepsPacedIncrementsNormalThatStartUnderTheInitialLimitOfALeader`, with the same load and seed. It still demands
no low bulk and no refused write. **Its limit of 50 ms applies from the fifth second, not the second,** because the initial limit holds writes for the first two by design.

## Sparse heartbeats

| test | change |
| --- | --- |
| `SimulatedReadRegion`, and the simulation's `ObservedEndpoint` | `isReachable` had detected a pause at least as early as `isResponsive`. It now takes up to ten times as long, as in the transport. That changes the schedule of every seed. |
| `RegionReadTest.sendsNoCallToAnUnresponsiveNode` | One read now precedes the pause, because an idle gateway detects a pause only after 1.5 s. The limit is the same. A new test bounds the reads of an idle gateway at 80 ms. |

## Second reading of the changes from bug 540 through sparse heartbeats

An independent model read the five sections from "With bug 540" on, and the changes of existing tests from `25b704aa` to `fd6f0e5a`. It ran only the two loads of `FlowControlTest`, and printed each second.

| test | verdict |
| --- | --- |
| `RebuildTest`, `SequencerTest` | As strict. `SequencerTest` still fails if no catalog lacks the index. |
| The simulation and the audit | As strict. Only a consumer's state is exempt from the order of versions, and `OrderChecker` expects more of a catalog than before. |
| `ShardMergePolicyTest` | As strict for the new rule. Not recorded above: the threshold of deletions rose from 22-28% to 29-34%, which the tests' 14% and 35% do not detect. |
| `CompressedSourceFormatTest` | As strict, and a merge into the new format is added. |
| `SimulatedReadRegion`, `ObservedEndpoint` | Stricter. |
| `RegionReadTest.sendsNoCallToAnUnresponsiveNode` | **Weaker: the workload follows the product.** An idle gateway now calls a node that has been paused for 200 ms. The new test bounds that cost. |
| `keepsPacedIncrementsNormalThatStartUnderTheInitialLimitOfALeader` | Stricter than the expected failure, but **weaker than the check that it wrapped, which would still fail.** Bulks take up to 1,874 ms in the third second, 1,867 in the fourth and 17 in the fifth. Nothing bounds the first five. |
| `refusesAnOverloadOfIncrementsQuicklyWithoutHarmToOtherWrites` | New, and **loosened before its first commit:** from 600 to 1,000 ms, with a later window, a lower capacity and a lower floor of throughput. See below. |
| `ShadowLeaderTest`, `HomeMoveTest`, `BackupTest`, `HttpSecurityTest` | Cases are added. The other changed tests and fixtures follow signatures, or only add to them. |

**The overload test's limits hold only in its window,** seconds 24 to 26. In a run of 45 s, the slowest response of that window took 982 ms. Four later seconds exceeded 1,000 ms, with up to 1,981, and no later second's maximum was below 770 ms.
The test therefore does not show a quick refusal, nor the manual's wait of about 0.25 s. It does show that the other flow is unharmed: no index operation was refused, and from second 18 on none took over 20 ms.

## The three weaker tests, and the simulation's writes and log group

An independent model tester, who wrote none of the product, read these against `00d47870`, and the changes of existing tests from `fd6f0e5a` to `3c121561`. It made the changes in the second table, whose second reading is [below](#second-reading-of-the-changes-from-3c121561-to-243d9745).

| file | verdict |
| --- | --- |
| `WriteChecker` | Stricter. Its three checks remain, and cover attribute updates too. A write is identified by its price in place of its source, which is as unique. It reads sources through the product's patch code, but computes each sum itself. |
| `Workload` | As strict. The mix of types, the ids, the intervals and `checkSaved` are unchanged. Two of three updates are now scripts, and many index operations are attribute updates, so fewer puts race with a backfill. After a re-seed it releases one write hold, which would hide one needless hold. |
| `LogGroup` | As strict. Commits and majorities are unchanged, and its new steps need a log node outside home or a readmitted one. `suspendRemovals` applies only where a scenario calls it. |
| `ClusterSimulationTest` | Stricter. The 1,000 seeds keep both assertions. The deleted case skipped any seed that passed. |
| `ChangeFeedIT`, `ChangeCacheTest`, `NodeLoadTest`, `DelayTrackerTest` | Cases are added, and a signature changed. |
| `VectorSearchTest` | The same floors of recall, with more cases. Its exact scans have 1,000 documents, not 1,500, and it sets the cache ratio that is no longer the default. |
| `VectorRebuildIT` | **Narrower, with the same assertions.** It has one index node and no replica, so no copy of a shard comes from a peer, and it restarts only that node. |
| `RankingComparison` | As strict. It draws a deleted document in another way. |

| test | change | verdict |
| --- | --- | --- |
| `refusesAnOverloadOfIncrementsQuicklyWithoutHarmToOtherWrites` | 400 ms from second 17 to 32, for 1,000 ms from 24 to 26. The lag and the other flow's latency are checked through second 32, the floor of throughput is 50,000, and the first 16 s have a limit of 3.5 s. | Stricter than its first draft's 600 ms. In a run of 50 s, no second from 17 on exceeded 305 ms. The peak before that was 3,195 ms, in second 12. |
| `keepsPacedIncrementsNormalThatStartUnderTheInitialLimitOfALeader` | Its first 4 s have a limit of 2 s, and 50 ms applies after them, a second earlier. | The original check cannot hold while a region is silent, because the initial limit is meant to delay writes then. |
| `doesNotDelayPacedIncrementsUnderANewLeaderOnceEveryRegionHasReported` | New: the same load and seed, with reports from both regions. | As strict as the original check: its 50 ms apply from the first bulk. |
| `hedgesTheFirstReadsOfAnIdleGatewayThatHasNotDetectedAPause` | A second burst must meet the original 30 ms. | With `sendsNoCallToAnUnresponsiveNode`, as strict except for an idle gateway's first reads, which may take 80 ms. **That remains weaker, because the product is:** it is the cost of sparse heartbeats. |
| `ClusterSimulationTest` | Every range of seeds has the minimum of exact reads. | Stricter. The log regions had 228 per seed, against 20; the zones were not run. |

Two further checks were tried on 150 seeds with log regions, and not kept: that no write gets 400, and that each move of home finishes. Two seeds failed.
In 1000000069, a log node at the target was drained during the move, which then rightly waits for an operator. The other was not examined, so both gaps remain.

## The scheduler's minimum shares
`CpuSchedulerTest` follows [the new rules](rebuild-under-load.md).

- Background work beside delayed searches must now stay under 1/16 of a core, in place of a quarter. It is measured over 0.03 s of CPU time, in place of 0.1.
- `largeMergeOfARebuildSleepsBesideItsLiveStreamAlthoughCoresAreIdle` demanded a cause of bug 821, and is replaced by its opposite. No test covers that such a merge still waits on a saturated node.

## Vector partitions

`VectorSearchTest` keeps its data, seed and recall limits. It required over 20 graph searches; [there are no graphs any more](vector-search.md), so it requires over 20,000 scanned rows of partitions. It no longer sets `search.vector_cache_ratio`, whose default is now the same 0.25.

## Second reading of the changes from `3c121561` to `243d9745`

An independent model, which wrote none of them, read the diffs and the product code behind the loosened ones. It ran none of these tests.

| test | verdict |
| --- | --- |
| `VectorSearchTest` | **Recall and scores are as strict; the new counter is weaker.** The graphs' removal forced a replacement. But a search scans at least 2,000 matches if there are as many, so 11 of the 40 searches pass 20,000 rows, where 21 graph searches were needed. 40,000 would correspond, and the test now requires that. A graph search also proved that vectors were skipped. No test bounds the scanned rows from above, so a scan of every partition would pass. |
| `CpuSchedulerTest` | **Two limits are stricter, and one branch lost its test.** 1/16 of a core replaces a quarter, over about the same elapsed time. Bug 821 forced the reversed merge test, and a serving generation's merge has a new one. Untested: that a merge sleeps beside a rebuild while `saturated` holds, and that the scheduler restores the minimum share once `StarvationTimer` expires. Only the timer itself has a test. |
| `HttpSecurityTest` | Loosened as bug 761 intends: `GET /_ready` needs no key with a query string or a trailing slash. `POST` and `/_ready/../_read` still get 401, as do two new near matches. `AccessControl` and `RequestTarget` both end the path at the first `?`, so no other route is reachable. A client without a key now reaches the parser of `filter_path`. |
| `FlowControlTest` | Stricter. The overload's limits of latency and throughput are tighter. They and its limit of lag hold for 9 to 16 s in place of 3. The other flow is checked 9 s longer. The paced test's 50 ms apply a second earlier, and from the first bulk in the new case. Its 2 s and the overload's 3.5 s bound periods that had no limit. |
| `RegionReadTest` | Stricter, by the second burst within 30 ms. The first burst's 80 ms remain weaker than the original, as recorded above. |
| `ClusterSimulationTest` | Stricter. The seeds are the same, and all three ranges have the minimum of exact reads. |
| `rest-spec-expected-failures.txt` | Stricter: five `get_mapping` tests must now pass. The lines were removed by reading, and `RestSpecIT` fails if one was removed wrongly. |
| `shopware.json` | Stricter. The `nested` query had to get 400; its response must now equal OpenSearch's. |
| `StoredClusterIT` | Stricter. No archive changed. `stored-cluster-4.zip` keeps all of its checks, and the new archive has them too, plus its products. |
| `LogMembershipTest` | As strict, under the rule of bug 701. An original node is now fenced by any restore, so the comparison of 99 with 101 moved to a restored node. A fence's survival of a crash is checked only on the original node, as before. |
| `ReplacementPolicyTest`, `LogGroup` | As strict, under the rule of bug 684. A lost node stays until the exchange commits, in place of until its successor has recovered. The expected members are unchanged, and three cases are new. |
| `CandidateSelectorTest` | As strict. The selector takes a map in place of a function, so the old cases also know an intermediate catalog. Their assertions are unchanged. |
| `GatewayRoleTest` | Stricter. The old probe keeps its statuses, now with a query string. |
| `VectorRebuildIT` | Stricter. It keeps its assertions, and adds a catch-up and an emptied disk. It still has no replica. |
| `ZonesIT`, `RankingComparison`, `ClientExamplesIT` | The same assertions and timeouts, in extracted methods. The new connector cases are excluded from the default run, so CI does not cover them. |
| `DefinitionUpdateTest` | As strict. One expected list gained the fixture's new `offers`. |
| `models/configurations.txt` | Flags are renamed, and 13 configurations are new. No expected result changed. |

The other changed tests only gained cases or assertions, or follow a new name or signature.

## Hidden fields and templates in `nested`

| test | change |
| --- | --- |
| `MappingChangesTest` | A new dynamic `nested` object no longer loses a template's copies, by bug 872, so its case expects no change. Three new cases expect the loss where it remains. |
| `NestedMappingTest` | Stricter. The rebuild from indexing version 3 to 4 must now confirm `_source`, by bug 291. |
| `RebuildTest.requiresAConfirmationForARollbackThatUnmasksAHiddenField` | Its set-up confirms `_source`, because a change of the mask now needs that. The assertions are unchanged. |
| `security_rebuild_error_quotes_excluded_field.py` | Likewise: its rebuild maps a hidden field, and now confirms that. The check is unchanged. |

## The comparison of `rescore` with OpenSearch
**Change.** If a generated search has the `score_mode` `avg`, which can lower scores, and no window covers its page, the first window becomes 50. (My first version also overwrote windows that did, which a second reader found less strict.) Beyond the window, OpenSearch
has [bug 888](bugs/888-rescore-pages-repeat-hits.md). `RankingTest` checks that case against the promise. The random draws are unchanged.

## Partial updates and scripts in 0.5.0

| test | change |
| --- | --- |
| `SourceMergerTest` | `0` to `-0` must now count as changed (bug 876). Three rows are new. |
| `DottedPathResolverTest` | One row expected an array of objects to keep a longer unmapped key; it must now be refused (bug 288). The property test accepts a refusal only where its reference rule finds the cause, in under a fifth of the pairs, and a missing value only if it is an unmapped null that a dotted key has filled. |
| `ScriptedUpdateTest` | `lat++` at 90 must name `point.lat` and the overflow (bug 879). The error of an increment of a hidden field must omit its details, instead of naming the multi-field (bug 922). |

## The change feed's command and hidden fields

| test | change |
| --- | --- |
| `ChangeFeedIT.hidesFieldsThatAreOrWereHidden` | Replaced by `expiresPositionsOfOtherHiddenFields`. By bug 910, a read across the exposure of a field gets 410 in place of 200 without that field. The new test still checks that neither an earlier nor a later hidden value is returned, also under `_source=later`. |
| `ChangeFeedIT.printsDocumentsAndResumesAtTheCursorFile` | Stricter. It reads through `--exec`, by bug 908, and adds a failed consumer and an update. |
| `changes_pipeline_crash_skips_changes`, `changes_from_start_restart_misses_deletes`, `changes_command_alters_unpaired_surrogate` | The tester's scripts, with `--exec` in place of the pipe. The first also checks that consumers do not overlap. The second no longer accepts a failed second run, and compares whole sources. |
| `feed_campaign` | Stricter. The command's first listing is under faults too, its consumer is killed, a 410 no longer skips the comparison, and its stream must have every saved write. |
| `examples/postgresql/test.sh` | Two more steps. A trigger in place of a rule records the sent rows, because PostgreSQL refuses that rule for a `DELETE` in `WITH`. |

## The end of the write hold, and the recovery of the catalog

Not yet read by a second reader.

| test | change |
| --- | --- |
| `BackupIT`, the index `renamed` | A restore now keeps the alias, so the test deletes it to get the same conflict. |
| `IndexExportTest`, `operator_export_skips_gap_in_longest_log.py` | A gap after the read point now needs `--allow-missing-writes`, so the tests expect and pass that option. The expected rows are unchanged. |
| `WriteHoldTest` | Its loads accept missing writes, because its home gets no reports. `RegionEvidenceTest` covers the default. |
| `BackupIT.holdsWritesUntilEveryExportIsLoaded` | The file with an appended fragment is now refused whole, in place of one rejected row. It must still leave the hold in force. |
| `IndexExportTest.doesNotSearchAnotherIndexForOneThatWasRestoredAfterTheReadPoint` | That export now succeeds from the logs alone, and must have exactly their rows. |
| `IndexExportTest.repeatsOnlyTheDeletionsOfIndexesFromTheSharedHistory` | Removed with its method. `CatalogRecoveryTest.keepsTheChangesOfHomeAndNamesEachConflict` requires that home's own index stays. |

## The version rules of 0.5.0, and writes by query

These follow [the table](external-versions.md#the-rules-as-one-table) and [969](bugs/969-query-refusal-repeats-increments.md). A second reader has yet to check them.

| test | change |
| --- | --- |
| `FeedReplayTest` | A replayed upsert after a versioned delete must get 410, in place of 201 and a second delete. The property with the exclusions of `listAmbiguousActions` became two without any: one for mixed feeds beside another client, and one for feeds with all versions or none. Feeds gained increments, versioned updates and retries. |
| `WriteRulesTest` | The model reads the table. The generator gained versioned updates, more versioned deletes, and version 0. |
| The audit's `WriteRules`, and `history_checker.py` | They have the new rules. The checker predicts no write to a tombstone whose external version an unobserved write may have changed. |
| The audit's `Workload` | On a cluster of 0.4, which may be upgraded meanwhile, it sends only sparse external versions, and no versioned delete under `allow_recreate`. On 0.5 it is unchanged. |
| `ApiContractIT` | After a versioned delete, the 410 names that version. The former hints are checked on an id that was deleted without one. |
| `DeleteByQueryTest`, `DeleteByQueryConditionTest` | Three cases expect 409 with the counts and the former 401, 412 or 504 as its cause. Their numbers of deleted documents are unchanged. |

## The bound on a segment's update files
**Change.** `SegmentSuccessorTest.compactionBoundsTheTablesOfASegment` failed once on a loaded machine. It allows four files, as the bound for one segment, but it loaded its documents on
several threads, each of which writes a segment: an added assertion found two in three of three runs. It now loads on one thread, and asserts that there is one segment. The bound, the
seed and the updates are unchanged.

## The expected failure of an empty replica after a jump of positions
**Change.** Seed 2 of `RestartedReplicaTest.emptyReplicaOnASlowDiskIsLateAfterAJumpOfPositions` stopped failing when other fixes changed the simulation's runs. The bug remains: it
showed in 9 of 12 seeds. The test now runs seeds 2, 6, 10 and 14, requires the bug in at least one, and allows no other failure.

## Reads during a write hold

| test | change |
| --- | --- |
| `BackupIT.holdsWritesUntilEveryExportIsLoaded` | After `reseed --before-load`, it demands 503 and `red` in place of `green`, by bug 350. |
| `core_reseed_below_served_position`, `operator_gateway_added_after_backup`, `operator_reseed_promotes_canary` | They read the backup's documents after the re-seed, so they now end the hold first. Their checks are unchanged. |

## A part of the fix of 288 is undone (bugs 1110 to 1112)

| test | change |
| --- | --- |
| `DottedPathResolverTest` | The property test compares all values exactly again. It accepts "cannot clear" only for a null or an empty array above a remaining scalar, and requires it where nothing else is at that path. The rows for a moved key, for "cannot set" and for an array of objects expect both keys, as in 0.4.0. |
| `PartialUpdateTest.clearsAnUnmappedDottedKeyAgainInAReplay` | The second pass is an expected failure (bugs 288 and 880). |
| `UpdateShortcutTest` | A null at an unmapped path that is already null has a rule of its own, which is expected to fail. The seeds and the other rules are unchanged. |

## A third region for rebooted log nodes

Since the fix of [501](bugs/501-second-home-is-never-fenced.md), rebooted log nodes wait for another region, so five scripts could not finish their set-up. Their checks, limits and faults are unchanged.

| script | change |
| --- | --- |
| `operator_min_watermark_after_rollback`, `readpoint_region_follows_restored_history --rollback`, `readpoint_unmarked_rollback`, `homelog_lagging_node_leads_after_rollback` | A third region is killed before the snapshot, and starts once no holder of a lost write is reachable. It reports the topology, and knows nothing of the lost history. |
| `readpoint_home_reboot_blocks_region` | A third region runs throughout. |

`HomeRoleTest.restoresABackupOnAMajorityAndCopiesItToAnEmptyNode` now also requires the restore to rank above an earlier one whose clock was a day ahead.

## Second readers' verdicts on the changes for 0.5.0

- **Accepted:** `RankingComparison` once it was narrowed, `SegmentSuccessorTest`, `RestartedReplicaTest`, and the changed tests of definitions, partial updates, feeds and `recover`.
- **Found weaker, and restored:** `DottedPathResolverTest`, `IndexExportTest`, and `WriteRulesTest` at cluster version 0.4.
- **As strict as before,** by a later reading: `PartialUpdateTest`, `TopologyGossipTest`, `ExportTargetTest`, `NestedMappingTest`.
- **Not yet read:** `UpdateShortcutTest`'s rule for a null at an unmapped path, and `feed_campaign`.

That later reader ran nothing, and found these weaker. They have [since been restored](#a-second-reading-of-the-later-changes).

| test | no longer checked |
| --- | --- |
| `BackupIT` | A load with a rejected row keeps the write hold. It needs a complete export with one invalid row. |
| `FeedReplayTest` | Mixed feeds end at the database's row: the oracle trusts `hasRecord()`, so a wrongly refused write passes. No `external_gte` index operation has an equal version. |
| `DottedPathResolverTest` | Every pair merges: up to 20% may be refused, and `changesPartOfPoint` accepts any reason but "cannot clear". |
| `ChangeFeedIT` | `_source=later` on a write after the rebuild, and the values and order of `name` in those pages. |
| The five scripts with a third region | Their cases with two regions. In `operator_min_watermark_after_rollback`, the silent third region could itself cause the jump of positions. |
| The three scripts of re-seeds | Reads during the hold, such as the added gateway's. `core_reseed_below_served_position` ignores the status of the release. |

The expected failure in `PartialUpdateTest` accepts any wrong source, and should name the value.

## Seed 139 shows bug 954

**Change.** Other fixes shifted the simulation's runs, and seed 139 now cuts the power of an isolated region 58 ms after a relay began to join. That is open bug [954](bugs/954-power-loss-during-replacement-stops-reads.md).
`ClusterSimulationTest` requires exactly that failure of the seed, and no failure of the other 999. No checker has changed. Seeds 1,001 to 3,000 pass too.
A second reader could not refute the attribution: the merge and the marker are unchanged since 0.4.0. The joining relay's empty register is inferred, not traced. This seed no longer checks convergence.

## The segment whose derived columns are checked

**Change.** `DerivedFieldsTest.answersAsAPlainIndexDoes` failed once on a loaded machine. It checked the first segment, and a background merge that ends early moves the large segment behind the memory segment, which has no derived columns.
A pause of 8 s before the view gave that order. The test now checks the largest segment, and passes with that pause too. Its seed, data and searches are unchanged.

## The limits of responses on a busy machine

**Change.** `ResponseLimitsTest.refusesOversizedResponsesUnderACappedHeap` failed twice on overloaded cores, because the search queue shed its items with 429. Its fixture now has a `timer_scale` of 100. Its heap, requests and assertions are unchanged.

## Keys, hidden values and monitoring

- `PhraseGraphTest.stillRequiresTheOneWordSynonymOfAStopWord`, an expected failure of 1102, became the first case of `omitsOnlyTheStopWordsOfTheText`, which asserts the right hits for eight kinds of query.
- `ScriptedUpdateTest.hasOneStatusWhateverTheHiddenValue`, an expected failure of 922, now passes. It increments the unmapped `secret` with a `write` key, and demands 403 for four stored values. Its former field `cost` has doc values, so the key can read it with any search, and its increments stay allowed.
- `KeyReloadTest.keepsTheKeysWhileACopyPausesAtTheEndOfALine`, an expected failure of 924, now passes. It copies the file as `init` writes it, with its two comment lines, and pauses after every line instead of one. A file without those lines is still unprotected.
- `GatewayRoleTest.answersAWaitingRequestForHealthWhenItStops`, an expected failure of 1014, now demands the 503.
- The index of `MonitoringIT` has a nested field too (960). No assertion changed.
- `RaftTlsTest` and two cases of `MembershipTest` gained assertions on removed nodes (923). `replacesOneVoterAtATimeAndOnlyWhileTheOthersAreUp` now removes its node at cluster version 0.5. No assertion was removed.

## Writes, feeds and `load`

- `SourceConverterTest.rejectsAJsonNumberThatTheServerWouldReadAs1970` was the expected failure of 1061. It now asserts the rejection, for 18 formats and numbers.
- **`CutoverChecker`.** The lease messages shifted the simulation, and seed 130 passed a re-seed's cutover for another index's deletion, 8 positions after the deletion's own tick and under the same catalog. The checker accepted only that first tick, while `CandidateSelector` takes the first one that the replicas hold. It now accepts every tick whose catalog is the deletion. Those pass exactly the same cutovers, and a tick under any later catalog is still reported (`CutoverCheckerTest`, unchanged, and one new case).
- `BulkRefusalOrderTest` no longer calls `cancelUnauthorizedRequests`, because the sender's timer does. Its expected failure of 920 now asserts the result.
- `CatalogChangeResendTest` constructs its request with the new component. `WriteRulesTest` has its upgrade steps in a helper. No assertion changed.
- **Restored, `FeedReplayTest`:** `convergesToTheRowOfTheDatabaseInAMixedFeed` is the property of 0.4.0, with the database's row as its oracle and equal `external_gte` index operations. Its generator omits only an unversioned creation after a versioned delete, which gets 410 by design (968).
- **Restored, `DottedPathResolverTest`:** all 20,000 pairs are merged and compared. A "cannot clear" is merged without that check. A refused partial point must name its path and have a stored point that it would damage, and is then completed and merged. The 80% threshold is gone.
- **Restored, `ChangeFeedIT`:** the values and order of `name`, and `_source=later` on writes after each rebuild.
- **Restored, `PartialUpdateTest`:** the expected failure asserts the exact wrong source.
- `examples/postgresql/test.sh` has two more steps, for 1142 and 1221.
- `ChangeFeedIT.expiresPositionsOfOtherHiddenFields`: since the fix of 922, an update that sets a hidden field appears as a whole document, so the test counts one more `_source`. A further update without that field keeps the check of an attribute update.

## The set-up of 946's script relied on bug 945

**Change.** `homelog_home_loss_during_replacement_blocks_move` made its spare by adding a sixth member at home and killing it. That node is now a spare at once, so the set-up accepts either,
and after the kill awaits a spare that is also lost. The trigger, the limits and the checks are unchanged. The spare now starts with an empty log instead of an old one.

## The expected failure of 918 passes

**Change.** `RetainedLogCopyTest.logNodesInSeparateRegionsKeepTheirRetainedLog` keeps only its inner assertion, as its comment asked.

## Only a founder raises the cluster version early

**Change.** `ClusterVersionTest.risesBeforeTheFirstIndexAlthoughSomeMembersHaveNeverConnected` and the simulation's first leader mark their process as a founder, as a bootstrap does (`GroupBootstrapTest` checks that). No assertion changed.
`HomeMoveTest` gives its nodes distinct addresses, so that it can add one. `MembershipTest` and `MemberGuardTest` pass a new argument.

## Recovery scripts during a write hold

Since the fix of 350, a region within a write hold is `red`, has no lag bound, and reads no document. That cause is confirmed for the first three rows. Limits and faults are unchanged.

| test | change |
| --- | --- |
| `operator_export_from_restored_region`, `operator_load_refuses_moved_alias --leader-change` | They await a region whose only problems are the hold and its unknown lag, in place of `green`. The second waits 60 s for that, not 90 s. |
| `operator_load_after_later_changes` | The first load must report both rows as saved and move the alias; the relisted document is read once the hold has ended. It also refreshes before it compares: it had taken the expected settings from a region that lacked its own change, and so failed although the load had kept that change. |
| `operator_move_home_lowers_watermark` | None; its cause was bug 1150. |
| `core_reseed_below_served_position`, `operator_gateway_added_after_backup`, `operator_reseed_promotes_canary` | Restored: each reads during the hold again, and demands the hold's 503, or no answer from the added gateway. The first also checks that its release ended a hold, within the same 25 s. |
| `BackupIT` | Restored: a complete export with one invalid row keeps the hold. New: a deleted and a purged index in loads by hand, and the merge of a late export. |
| `ExportTargetTest`, `ExportChecksumTest`, `IndexExportTest`, `RegionEvidenceTest` | Only their fixtures changed, for the new components. |
| `WriteRulesTest` | Its switch also names the new origin `LOST_DELETE`, which it never generates. |

With their fixes disabled, these tests fail: `ReseedPlannerTest` (350), `WriteHoldReadTest` and `CandidateSelectorTest` (897), and `RecoverCommandTest` (902).

## Lost histories and old relay disks

| test | change, and why it is as strict |
| --- | --- |
| `ClusterSimulationTest` | Seed 139 is an ordinary seed again ([954](bugs/954-power-loss-during-replacement-stops-reads.md)). |
| `LostWriteDetectorTest.continuesWithoutAnUnreachableRegion` | It demanded the write after the report, which is bug 299. It still demands the writes before it, and now the refusal after it. A new test demands that a recovered home is not stopped. |
| `HomeLowerBoundTest.resumesWithoutHomeAfterAPowerLossOnceTheJoiningRelayHasVoted` | It allows 18 s instead of 3 s, after it failed with the fix of [860](bugs/860-old-and-empty-relay-disks.md), which asks home for 15 s first. This limit is weaker, by that recorded cost. The simulation's limit of 30 s is unchanged. |
| `GatewayRoleTest`, two tests of repeated demands | The expected demand also lists each bare position. |
| `core_restore_lowers_seq_no` | It demanded 200 for the `min_watermark` of a lost write, which is bug 296. It now demands 412 because the history lacks it, a higher watermark, and 200 for the new write. |
| `readpoint_old_and_empty_relay_disks` | It watches for the deleted document for 30 s instead of 15 s, and has the options `--connected` and `--both-old`. |
| `operator_min_watermark_after_rollback` | It ends the hold that the late report now begins ([299](bugs/299-write-after-lost-disks-revives-document.md)) before the re-seed, after it failed without that step. Its checks are unchanged. |
| `operator_rollback_without_hold_loses_update` | It ends the hold after a load that rejects a row, since it would otherwise end in its set-up. The check is unchanged. |
| `homelog_lagging_node_leads_after_rollback` | It ended in its set-up if the paused node was the leader. The election's read point then reached that node's relay from its socket buffer, and rightly began a write hold. The node now loses the leadership before the last shared write, and still never restarts. Ending the hold would have hidden the bug, because a hold skips positions too. |
| The five scripts with a third region | `--two-regions` restores their cases of 0.4.0. The rebooted log nodes then start with `--force-recovery`, the manual's step for that wait ([948](bugs/948-reboot-during-cut-stops-writes.md)). Checks and limits are unchanged. |
| `models/relay_replacement.pml` | `NO_MARK` is combined with `NO_LEAVING_MERGE`, since the new rule also gives a floor there. |

## A second reading of the later changes

An independent model read the changes from `22a1fb9e` to `5a691147`, and ran two Spin configurations. The first three remedies below are applied; the fourth is not. `RelayTreeTest` now marks the gap of 1021 as an expected failure, where it had demanded it.

### Weaker

| test | no longer checked | remedy |
| --- | --- | --- |
| `relay_replacement.pml` | That the mark alone gives a floor. `POWER_LOSS NO_MARK` now holds (2.2 million states), so `holds POWER_LOSS` passes without the mark. | Add `full holds relay_replacement GATEWAYS=1 POWER_LOSS NO_LEAVING_MERGE`. It holds (2.0 million states). |
| `KeyReloadTest.keepsTheKeysWhileACopyPausesAtTheEndOfALine` | The expected failure passes because its input changed. Its former input, a file without the two comment lines, still gets 401, and no test shows that. | Keep the former case as an expected failure of 924. |
| `HomeLowerBoundTest.resumesWithoutHomeAfterAPowerLoss...` | A resumption within 3 s; that is the recorded cost of 860. The new limit is `UnprovenMerge.TIMEOUT` plus 3 s, so it also follows any later increase of that constant. | Write 18 s as a literal. |
| `homelog_lagging_node_leads_after_rollback` | The case in which the paused node is the leader. It was a matter of chance before. | A variant that expects the write hold. |

### As strict, or stricter

- `CutoverChecker`: accepted. A cutover is a catalog, so every tick under the deletion's catalog passes the same cutovers. A tick under a later catalog is still reported.
- `ScriptedUpdateTest.hasOneStatusWhateverTheHiddenValue`: accepted with its other field, since `docvalue_fields` returns the former one.
- `LostWriteDetectorTest` and `core_restore_lowers_seq_no` had demanded bugs 299 and 296, and now demand more.
- `ClusterSimulationTest`, `PhraseGraphTest`, `SourceConverterTest`, `BulkRefusalOrderTest`, `RetainedLogCopyTest`, `GatewayRoleTest`, `FreshnessDemandTest`, `ServedHistoryTest`, `DerivedFieldsTest`, `WriteRulesTest`, `ClusterVersionTest` and the simulation's founder.
- `write_hold.pml`, `write_resend.pml`, `second_home.pml`: no assertion was removed, and no expected verdict changed.
- The other changed scripts. `operator_load_after_later_changes` checks the first load by its count and alias, and the document only after the second; it now compares the source.

### The tests that were listed as weaker

| test | verdict |
| --- | --- |
| `BackupIT`, `DottedPathResolverTest`, `ChangeFeedIT`, `PartialUpdateTest`, the three scripts of re-seeds | Restored. |
| `FeedReplayTest` | Restored: the oracle, exclusions and threshold are those of 0.4.0. Only the unversioned creation after a versioned delete is omitted (968). |
| The five scripts with a third region | Restored as far as 948 allows. `--two-regions` forces the recovery, so an unattended reboot with two regions is still unchecked, and the forced start could itself cause the jump of positions. `operator_min_watermark_after_rollback --added-region` has neither confounder. |

### Promises that were narrowed to match a bug

| place | change | bug |
| --- | --- | --- |
| `backup.md` | The old home is fenced "even if you have stopped the restored nodes", "so finish a restore". | 1243, open |
| `backup.md` | Writes that the logs may lack: "in the first seconds of a re-seed" became "from before an unfinished re-seed". | 1021 |
| `backup.md` | `recover` needs a gateway of a region "that the backup has". If only a later region survives, there is none. | A remainder of 1242 |
| `backup.md` | A repeated `load` merges into no document that was written since the first began. | 905 |
| `security.md` | A revocation can take 30 s, not 2 s, if the edit also removes the last line. | The cost of 924 |
| `writes.md` | An abandoned write "never" recreates a deleted document became a conditional promise, with the fix of 1360. | 1010 |

Each of those bugs is open, except 1242, whose remainder is among the [leads](bugs/README.md#leads-that-nobody-has-settled).

## Merging with `allow_recreate`

| test | change |
| --- | --- |
| `RowMergeTest.exceedsBothVersionsAndKeepsTheHigherExternalOne` | It merges with final deletes, because its states are several versions past the base and are otherwise named (1342). Its assertions are unchanged. |
| `ExportTargetTest` | Its fixture can give the export a catalog. |
| `BackupIT.recoversTheWritesAfterABackupInOneCommand` | Stricter: the row `reverted` must be named because of the earlier load. The rule of 1400 names it too, and had hidden the absence of the fix of 1261. |

## A second reading of the last changes

A reader who wrote none of these changes read them, and ran nothing.

| test | verdict |
| --- | --- |
| `ResponseLimitsTest`, `SearchFixture` | As strict about memory: the heap, requests and assertions are the same, and fewer shed searches mean more allocation. `timer_scale=100` is a change of timing, but the test was wrong to depend on shedding, which `ReadQueueTest` covers. Other users of the fixture keep scale 1. |
| `BackupIT`, `HomeLowerBoundTest` | Stricter: a longer expected message; a literal limit of the same 18 s. |
| `RowMergeTest.exceedsBothVersionsAndKeepsTheHigherExternalOne` | As strict. It now uses final deletes; without them such states are conflicts, which a new test asserts. |
| `ExportTargetTest`, `WriteLeaseTest`, `StatsRoutesTest`, `FlowControlTest`, `ModelHome` | As strict: the existing cases keep their inputs and assertions. |
| `RelayTreeTest` | As strict. The late case had asserted the bug; as an expected failure it accepts a gap on any relay. |
| `write_resend.pml` | Stricter: one more transition, and one more violated configuration. |

**The fixes of 952, 953 and 1310.** No sequence was found for a wrong answer, a falling watermark or an exposed hidden field. These suspicions are untested, except the first, which is fixed:

- **1310: a probe has no maximum duration.** A low job is refused for 10 s while searches queue. In the probe, its client limits it to a rate that the regions can apply. The limit grows to twice that rate, so the job stays under 70% of it, and each update extends the probe. Delayed searches are then ignored until the job ends, although `docs/writes.md` says 15 s.
- **1310: a probe raises the limit in one step,** to a capacity estimate that decays by only 2.5% a second. If searches have meanwhile taken most of the CPU, only the overall limit bounds the first second's backlog, which could exceed 3 s. No test asserts the lag during a probe's start: one resets `maxLagMs` after it, and the other ignores lag.
- **952: a replica with a skipped commit still counts as the awaited second copy.** It holds the point and reports a backfill that never starts, so `awaitsSecondCopy` blocks its peer's later ticks. Every index stays at the old point until a tick after the cutover or deletion is eligible. The region is already stale then. `opensALaterCommitOnceThePointHasItsDefinition` sets the point directly, so it does not cover this.

## The merge by home's log, the gateway as a witness, and restricted updates

The changes after `876471e9`. An independent model reader judged each, by reading.

| test | change | verdict |
| --- | --- | --- |
| `BackupIT.recoversTheWritesAfterABackupInOneCommand` | A repeated load no longer names rows that it saved and a client then overwrote. It has one more row, and must name three true conflicts. | As strict: the comparison of all sources remains. |
| `RowMergeTest` | Five cases moved to `DocumentHistoryTest`. | As strict |
| `ExportTargetTest` (876471e9) | One assertion on final deletes. | As strict as before, but it checked only getters. `LogNodeExportTest` now checks the merger's argument. |
| `RelayTreeTest`, `MembershipTest`, `TransportTlsTest`, `restore_fence.pml` | Expected failures assert their fixes. | As strict |
| `CatalogRecoveryTest.repeatsTheRemovalOfANode` | It calls `repeatRevocations` itself. | Narrower: only a script covers the leader's call. |
| `second_home.pml` | A stale answer adds to a count. | As strict, but its new configuration holds by construction. |
| `RegionViewTest`, `CandidateSelectorTest` | Fixtures that demanded the answers of 297 and 1510. | As strict. No case has a later catalog that still holds the generation. |
| `operator_surviving_gateway_keeps_old_catalog` | It re-seeds before it creates the indexes again. | Stricter for 297, but only `RegionViewTest` now tests 125. |
| `SlowNodeTest`, `unproven_merge.pml`, `UpdateShortcutTest` | More cases, or narrower exceptions. | Stricter |
| `WriteLeaseTest.needsNoRenewalForACounterOrAfterItsOwnDelete` | It had demanded that an abandoned delete erase a later increment, which is 1010. | Weaker: it has lost its contended delete. |
| `writes_unversioned_replay_keeps_outdated_content --partial-point` | It accepts a 400 in the first pass. | Weaker: it accepts a listing that never becomes `sold`. |
| `stress_all_requests_at_limits` | A small write has 60 s and must get a response. A 400 for `search.max_fetch_bytes` is accepted. | Stricter for writes. The exemption covered every request, and now covers only pages and scrolls. |
| `operator_documented_restore_directory` | It waits for health apart from the hold, and then resumes writes. | The same read, but two waits of 240 s replace one. |
| Four `rebuild_*` scripts | Their new field had begun to apply in place, so three passed without the rebuild that they guard. They now require one. | Stricter in cases. `PUT _mapping` has 90 s instead of 30. |
| `readpoint_drained_node_keeps_conflict` | It resumes writes before its fresh read. | As strict |
| `RecoveryTest`, `LowPriorityTest`, `LostHistoryGuardTest`, `OversizedBuffersTest`, `TopologyGossipTest` | A tolerated failure, a longer limit or an early release is gone, or cases were added. | Stricter |
| `PacketLossTest` | Its warm-up has a lag limit of 3 s. | Stricter, but still weaker than before that warm-up. |
| `WriteRulesTest` | An equal index operation expects 409 again (1554). | As strict |

Of 19 defects that a reader planted in the merge, its unit tests caught 10. They missed, among others, an unconditional write of a merged row, a 409 that is not retried, and an ignored gap in the log.

## Reservations, revocations, and a connected region's wait

The changes after `1f4bd8bd`. Independent model testers judged each, mostly by reading.

| test | change | verdict |
| --- | --- | --- |
| `WriteLeaseTest.savesADistantUpdateWhileItsDocumentIsIncremented` | The update has 900 ms instead of 800. Seven of 20 increments may take 350 ms instead of 50. | **Weaker.** The old test was not wrong: this is the cost of the fix of 1010. The limits are those that the reader derived from its measurement. |
| `WriteLeaseTest.limitsTheReservationsOfAGatewayOnASlowRoute` | New | Loose: it allows 2,100 ms and measures 824, so it does not test the limit of 2 s. |
| The other cases of `WriteLeaseTest`, `write_resend.pml` | Expected failures assert their fix, and the contended delete is back. | Stricter |
| `RelayReplacementTest.resumesAtTheLastPointAfterAPowerLossWithOneEmptyDisk` | Its connected case forces the recovery. | **Weaker.** The old test was not wrong, and stays as the expected failure of 1803. |
| `unproven_merge.pml` | A connected region has no excuse for a falling watermark, and need not answer. | Stricter for safety, **weaker** for availability. It equates a connection with successful probes, so it cannot show 1840. |
| `RestoredRevocationTest` | A region's report now revokes the names before any command. | **Weaker in coverage:** its tests of `resume-writes` and `reseed` would pass without those commands' merge. |
| `ScriptedUpdateTest` | Three rows expect another error text, with the same status and source. | As strict |
| `DocumentHistoryTest.namesAnEqualIncrementBeforeDifferentExternalVersions` | It had demanded bug 1740. | Stricter |
| `CatalogRecoveryTest`, `TopologyGossipTest`, `write_hold.pml`, `operator_restore_omits_newer_region`, `readpoint_old_and_empty_relay_disks` | Expected failures assert their fix, or cases were added. | Stricter |
| `ServedHistoryTest` | It selects gateways by their build. | As strict. Only a script covers the handshake. |
| `ConflictMergerTest` | New | It catches the three defects that are named above, planted again. The reader's other six were not recorded. |
| `WriteChecker`, `Convergence`, `BatchJobSimulationTest` | The simulation checks again that no write gets 400, and that each move of home ends. A job's start has a lag limit. | Only assertions were added. |

## A second reading of the tests that 0.4.0 had eased

An independent model read these, and ran nothing.

| test | verdict |
| --- | --- |
| `clients_migration_copy_into_used_index.py` | **As strict.** The script deletes the index only if the guide says so, and the guide's sentence gained "and purge" in `91066bc8`. So the script skipped a documented step, and failed falsely. It now matches that sentence and purges. Its assertions, documents and timing are unchanged, and it still fails if the guide loses the step. It does not check the purge's result beyond the status, or show a repeated copy without a purge. |
| `BatchJobSimulationTest` | **As strict: it has never changed.** Its limit is the idle lag plus 150 ms, and its seed is fixed, so the small margin is no flakiness. |
| `LogFaultSequenceTest`, `AuditIT`, `DelayedDeliveryIT`, `operator_dead_relays_with_lagging_survivor.py` | **As strict:** unchanged since 0.4.0. The causes of their single failures remain unproven. |
| `operator_gateway_added_after_backup.py` | **As strict for the new write hold.** It keeps its final check, which now follows `resume-writes`, and gains two checks during the hold. Its failures were bug 1800. |
| `operator_export_after_lost_majority.py` | **Still weaker than the documented order,** because it runs `resume-writes` before the load. `ExportTargetTest` guards 467. Several scripts now run `recover`, so `BackupIT` is no longer the only test of a load during the hold. |
| The simulated test of 246 | **Justified.** A replica that is nearly stopped is that bug's trigger. The first workload showed the open part of 84, and no simulated test keeps it. |
| `CpuSchedulerTest`, since 0.4.0 | **Stricter:** three new cases. They do not cover the two untested branches. |
| `RegionReadTest`, since 0.4.0 | **As strict.** One case was added, and removed because it passed without its fix. |

The earlier verdicts stand for the others, of which these are unchanged since 0.4.0 and **were not restored**: `RestoredHomeTest`, `SlowLinkTest`, `SharedLinkTest`, `RebuildRecoveryTest`, `VectorRebuildIT`, `VectorSearchTest`, `CutoverIT` and `ShardEquivalenceTest`.
`FlowControlTest`, `CutoverChecker` and the `read_point` model were judged above, and not read again. No check demands that an increment is saved.

## Byte counts, and repeated versions in the merge

Independent model testers judged all but the last two rows.

| test | change | verdict |
| --- | --- | --- |
| `security_log_size_reveals_hidden_value` | An absent metric counts as 0. | As strict: it still infers the value on 0.4.0. `ByteCountsIT` asserts that the metric exists. |
| `alert-tests.yml` | A stopped region without targets raises `TidemarkRegionNotScraped`, and not `TidemarkNoLeader`. | One expectation is dropped, with the behaviour. A critical alert still fires. |
| `DocumentHistoryTest`, `operator_load_drops_repeated_version` | The expected failure of 1760 asserts its fix, with more cases. | Stricter |
| `RowMergeTest` | Four expected messages also name the unsaved fields. | No second reader |
| `DocumentReaderTest` | A header in another case is skipped, and no longer ends the load (1891). | No second reader |

## A cutover before a deletion

2027-01-10. Seeds 930842, 935247 and 1000931051 failed I8 in 0.5.0. **The checker was wrong.** The catalogs after the old point were:

| seed | cutover of both indexes, by a re-seed | deletion of index A | catalog of the new point | what that catalog changes |
| --- | --- | --- | --- | --- |
| 930842 | …434 | …481 | …483 | It restores A. |
| 935247 | …3977 | …4012 | …4049 | No active generation |
| 1000931051 | …623 | …625 | …631 | No active generation |

In each, index B has a shard of its new generation on a lost or isolated node. Its cutover precedes the deletion, so every tick that shows the deletion passes the cutover. That is the documented rule, and the assertion of
`deletion_tick.pml`. A relay knows only the newest synced tick and those that replicas hold, and no replica held one under the deletion's catalog. So it took a later tick, which passes the same cutover. B answers 503 at either.

The checker demanded that the point's own catalog is the deletion. That was a substitute for the order of the two changes, and wrong in both directions. It now checks the order itself, for each shard:

| order, up to the point | before | now |
| --- | --- | --- |
| Cutover, deletion | Excused | Excused |
| Cutover, deletion, other catalogs | Reported | **Excused** |
| Cutover and deletion in one catalog (bug 681) | Excused | **Reported** |
| Deletion, cutover (bug 332) | Reported | Reported |
| Cutover, deletion, another cutover of B | Reported | Reported |

`CutoverCheckerTest` has each row. Its case `acceptsACutoverOnlyAtTheFirstTickAfterTheDeletionOfAServedIndex` asserted the old second row, and is replaced. The three seeds pass on the code of 0.5.0 with the new checker.
The excuse cannot return to one tick, because which ticks a relay knows depends on the replicas. It still does not tell a lost shard from a late one.

| other test | change |
| --- | --- |
| `SlowLinkTest`, `SlowNodeTest` | Stricter. Their expected failures accepted any lag above 2 s and 3 s. They measure 2.52 s and 8.57 s, and now allow 2.7 s and 9 s. |
| `HttpServerTest.reservesTheMemoryForFormattingAResponse` | It rounds its ratio to nine decimals. With one core the heap gave 19, and a setting takes 18. |
| `HomeRoleTest`, `DocumentStoreTest` | One new case each. They fail if `HomeRole` flushes the store without syncing the channel, and if RocksDB's flush is not atomic. Both defects were planted to confirm that. |

## The oldest running release, and the fixes of leaks

[The decision](oldest-running-release.md) has the reasons.

| test | change |
| --- | --- |
| Eleven cases for cluster versions 0.3 and 0.4, and five `upgrade_` scripts that ran two releases together | Deleted with their gates. The cases were in `AnalysisComponentsTest`, `AttributeUpdateTest`, `ClusterVersionTest`, `DeletedIndexTest`, `ExtremeHistogramTest`, `GatewayRoleTest`, `RankingFieldsTest`, `RankingTest`, `RecoverCommandTest`, `ServedHistoryTest` and `ZonePlacementTest`. |
| `ClusterVersionTest`, `VersionGateTest`, `MembershipIT` | The same steps from 0.5 to 0.6. The gate no longer consults a gossiped build number, which only told 0.2.0 from 0.3.0, so that case is gone. |
| `WriteRulesTest` | The model runs only the current rules. Old documents come from `SimulatedHome.upgradeFrom`. |
| `MembershipTest`, `DeleteByQueryConditionTest`, `VectorSearchTest` | They lose their assertions for the old versions. A removed region now leaves its revoked names. |
| `AttributeUpdateTest.matchesTheResultsOfMergingWholeSources` | Its reference has a mapping without attributes, and asserts that no update changed one. |
| `CompressedSourceFormatTest` | It reads a stored segment. The three cases of the writer and its setting are gone. |
| `ExportTargetTest` | Its stub answers as a gateway of 0.5.0. |
| `ScriptedUpdateTest.hasOneStatusWhateverTheSizeOfAVeryLongHiddenValue`, `RestoredRevocationTest.repeatsTheRevocationsOfARegionThatMissedTheReseed` | Expected failures that now pass, with more cases |
| `wire-schema.txt` | Stricter: it was still that of 0.4.0, and is now that of 0.5.0, without three properties that only 0.3.0 read. |

## The rate of a batch job

`BatchJobSimulationTest` demanded over 1,400 writes/s in one window of 10 s. With bulks of 1,000, one bulk is 100 writes/s. A change outside flow control shifted the simulation, and that window went from 1,500 to 1,400.
The eight later windows had 1,400 to 1,800 before that change, and 1,600 each after it. The test now demands at least 1,400 in the first window, **which accepts one bulk less**, and over 1,440 through 30 s, which is new. It also limits the lag in the added 20 s.

## A second reading of the changes since 0.5.0

2027-01-10. An independent model reader, which wrote none of the changes, read the diff of every changed or deleted test from `2679589d` to `e6ff13c6`.

**The old `CutoverChecker` was wrong.** `docs/architecture.md` lets the point pass a shard when another index "has been deleted", and I8 lets a lost shard fail its reads. `deletion_tick.pml` asserts only that the cutover precedes the deletion,
and lets a relay skip any tick that no replica holds. No document demands the deletion's own catalog, and the index answers 503 at either tick, so no search mixes generations.
The reader found no order of cutovers, deletions, restores and rollbacks that the new checker excuses and the model forbids. It is stricter for bug 681.
Neither checker tells a lost shard from a late one, and the new one has that gap for any later catalog too. The reader did not run the three seeds again.

| test | verdict |
| --- | --- |
| `BatchJobSimulationTest` | **Weaker in one window, stricter over 30 s.** With bulks of 1,000 the first window has exactly 1,400 writes/s, which the old limit refused. By the author's figures the old code had such windows too, so the old test depended on the phase of one bulk. The new limit of 30 s is higher, and the lag is limited three times as long. The first limit now has no margin. |
| `WriteRulesTest.matchesReferenceModel` | **Was weaker, restored.** It had stopped running at cluster version 0.5, which every rolling upgrade passes through. |
| `ServedHistoryTest` | **Was weaker, restored.** The deleted case of the old gates had also shown that a current gateway gets the catalog of a write hold, with and without a conflict. |
| `ResponseCacheTest` | **Was weaker, restored.** Its requests with `now` moved to `ParsedSearchTest`, and no test asserted the connection of the two. `AggregationCacheTest` now does. |
| `VersionGateTest` | **Was weaker, restored.** It lacked the lowest build that version 0.6 accepts. |
| The other cases of the old gates, `CompressedSourceFormatTest` | Their subjects are gone. Stored data of those releases is still read, with the same assertions. |
| `CpuSchedulerTest`, `StarvationTimerTest`, `ReadQueueTest` | The behaviour has changed: a rebuild no longer pauses for searches, and first rounds are shed at 50 ms. `CpuSchedulerTest` sets a rebuild's ratio to 1/32, so only `OverloadTest` covers larger ones. The other cases are as strict. |
| `FetchBudgetTest`, `FinalMergeTest`, `OversizedBuffersTest`, `CorruptReadTest`, `AccessPathsTest`, `ShardEquivalenceTest` | As strict. The second to fourth now use the real scheduler. |
| `ReadChecker` | It accepts status 429 only in the new seeds that overload a region. |
| `RebuildRecoveryTest`, `RebuildIT`, `RebuildTest`, the simulation's seeds, three scripts of rebuilds | As strict. Those that slowed a local rebuild by small chunks now use small partitions. The expected `eta_ms` includes the replay. |
| `CatalogRecoveryTest`, `RestoredRevocationTest`, `ScriptedUpdateTest`, `HttpServerTest`, `TestCluster`, `StoredClusterIT` | Stricter |
| The 34 scripts in [Ports to one cluster](replaced-scripts.md#ports-to-one-cluster) | As strict, with the same triggers. The constants that replace OpenSearch's answers were not compared with OpenSearch. |
| `SequencerTest` | **Was weaker, partly restored.** The tick rate under load has changed, and its case no longer covered the early tick below 15,000 writes/s. A new case does. The range of 38 to 51 ticks is wider than that of 19 to 21. |
| `write_resend.pml`, `BuildEquivalenceTest`, `Scenario` | Stricter: an abandoned write may still be transmitted, the generations share one cache, and some seeds tick every 20 ms. |
| `TextOperatorTest` | New. With the index sort by price, which one new seed in four selects, it uses no combined postings and fails its check of coverage. |
| `bin/test`, `.ci/run` | As strict. The logs of one full run name every class that ends in `Test`, and both linters and the models ran. Each job's exit code counts. A pattern that matches no class would pass silently. |
| The benchmark | Not easier by default. Documents, searches and the mix of writes are unchanged, and ranks beyond 2^20 have the same distribution, but other draws. `--generated-store` omits a large store's disk reads, and `--send-timeout` and `--reconnect` allow failures, so their results do not compare with those of 0.5.0. |

The same reader then read the changes of the search path. It found that a linked segment keeps the id of the old generation's segment, which two caches took for unique ([bug 2000](bugs/2000-linked-segment-shares-caches.md)).
It found no other wrong answer, also in 14,400 random searches, each repeated on three threads, with deep queries, rescoring, long lists of terms, cached aggregations and expired ticks. Nested fields, collapsing and mixed versions were only read.

## A new key in the comparison with OpenSearch

A `PUT _mapping` that starts a rebuild now returns `rebuild_generation`, which OpenSearch lacks, and `OpenSearchDifferentialIT` reported that six times.
`ResponseComparison` accepts that key only beside `acknowledged`, and only with a generation above 1. No second reader has judged this change.

## A sampled credit

`AccessPathsTest.buildsOnlyThePathsThatSearchesPayFor` failed once. It added a credit of 1,000,000 ns, which `PathHandle` records as 2²⁰ with a probability of 95.4%, and otherwise drops. It now adds 2²⁰. No second reader has judged this change.
