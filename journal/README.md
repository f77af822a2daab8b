# Journal

One entry for each design decision: the problem, each option with its numbers, and what failed. An entry starts with its date and the
current decision, and names any later entry that supersedes it. The rest describes the code as it was then. For today's behaviour and
figures, read the [manual](../README.md#documentation).

P1 to P5 are the [promises](../docs/guarantees.md#promises), and I1 to I10 the [invariants](../docs/architecture.md#invariants). In a
checkout, each entry's harnesses and the patches of its rejected designs are beside it. [bugs](bugs/README.md) lists every known bug, and has an entry for each fix.

| home and writes | topic |
| --- | --- |
| [total-order](total-order.md) | One order for all writes, and one sequencer |
| [consensus-library](consensus-library.md) | Why Ratis, and what it needed |
| [write-path-speed](write-path-speed.md) | The store's layout; full documents or patches on the WAN |
| [write-latency](write-latency.md) | The latency of an acknowledgement, and the leader's highest rate |
| [cost-of-fixes](cost-of-fixes.md) | Latency, lag and CPU time of 0.5.0 beside 0.4.0 |
| [lease-renewals](lease-renewals.md) | Renewing a write's lease on demand; why a distant writer of hot ids delays others |
| [write-stalls](write-stalls.md) | The leader's stalls after compactions |
| [write-path-lag](write-path-lag.md) | Compression, and the write path's share of the lag |
| [tick-interval](tick-interval.md) | Lag against CPU |
| [flow-control](flow-control.md) | When a region's backlog limits writers |
| [write-resend](write-resend.md) | Executing a write once across a change of leader |
| [relisting](relisting.md) | Writes to deleted ids; aliases |
| [external-versions](external-versions.md) | The last external version as a second number; replayed feeds |
| [index-condition](index-condition.md) | Writes that follow from a search |
| [deleted-indexes](deleted-indexes.md) | Restorable deletion of an index |
| [slow-leader](slow-leader.md) | When a slow leader transfers its leadership |
| [admission-classes](admission-classes.md) | How a batch job yields to other writes and to searches |
| [write-hold](write-hold.md) | Holding writes after a restore |
| [cluster-version](cluster-version.md) | One committed version, and how earlier builds are refused |
| [oldest-running-release](oldest-running-release.md) | Why a rolling upgrade starts from 0.5.0 |
| [small-records](small-records.md) | Attribute updates without their source; their rule in a backfill; scripts |
| [attribute-updates-test](attribute-updates-test.md) | An independent test of attribute updates, increments and the new shard |
| [recovery-fixes-test](recovery-fixes-test.md) | An independent test of the recovery and update fixes |

| replication | topic |
| --- | --- |
| [transport](transport.md) | Framing, lanes and heartbeats; the WAN emulator |
| [channel](channel.md) | The segment log, subscriptions and the relay tree |
| [standby-parent](standby-parent.md) | Leaving a source that its peers report as slow |
| [packet-loss](packet-loss.md) | Parity on further connections while a link loses packets |
| [bulk-pacing](bulk-pacing.md) | Sharing a link between backfills and the live stream |
| [read-point](read-point.md) | A watermark that never decreases, without a leader |
| [late-replica](late-replica.md) | Passing one late replica of a shard |
| [placement](placement.md) | Which node holds which replica |
| [placement-by-size](placement-by-size.md) | Exchanging large shards for small ones |
| [zones-and-lost-nodes](zones-and-lost-nodes.md) | Zones, and why a lost node is no drained node |
| [log-regions](log-regions.md) | Log nodes in three regions, and moving home |
| [region-loss-test](region-loss-test.md) | An independent test of log regions, moves of home and lost nodes |
| [scale](scale.md) | What grows with the node count |

| index nodes | topic |
| --- | --- |
| [shard-storage](shard-storage.md) | The design of a shard with attribute updates and access paths |
| [ordered-copies](ordered-copies.md) | Copies of packed rows that stay exact under 115,000 updates a second |
| [mapped-postings](mapped-postings.md) | A postings format that is searched from its files |
| [update-tables](update-tables.md) | How a replica stores attribute updates; the cost of a write; staggered flushes |
| [segment-states](segment-states.md) | How searches and caches read attribute updates |
| [access-paths](access-paths.md) | Which packed rows and copies are built, within one budget |
| [text-executor](text-executor.md) | Text searches on mapped postings |
| [planner](planner.md) | Choosing among postings, rows and their copies |
| [merge-policy](merge-policy.md) | Few, large segments, and what they cost |
| [shard-apply](shard-apply.md) | A reader at each tick, and commits from readers |
| [memory-segment](memory-segment.md) | Searching recent documents from memory |
| [write-cost](write-cost.md) | The CPU time of a write on a replica |
| [segment-copy](segment-copy.md) | Indexing on every replica, or copying segments |
| [indexing-rules](indexing-rules.md) | Versioned indexing rules, and the limit on tokens |
| [dynamic-mappings](dynamic-mappings.md) | The mappings of shop systems, whose fields are not known in advance |
| [source-compression](source-compression.md) | Index size against CPU per hit |
| [idle-shards](idle-shards.md) | The cost of a tick without writes |
| [cpu-scheduler](cpu-scheduler.md) | Priorities of replication, searches and rebuilds |
| [node-resources](node-resources.md) | One owner of a node's threads, memory and load state; shedding by delay and cost |
| [heap-budget](heap-budget.md) | The collector and the page cache during a rebuild |
| [resource-budgets](resource-budgets.md) | One owner each for heap, disk and file mappings |

| search | topic |
| --- | --- |
| [search-execution](search-execution.md) | Ties, rounds and the document format |
| [search-speed](search-speed.md) | The first search cache, and batched exchanges |
| [search-peak](search-peak.md) | The first overload |
| [search-cost](search-cost.md) | Fixed costs of a search, reused responses, and cost against data size |
| [search-fixed-cost](search-fixed-cost.md) | The profile of moving a search, and what remains |
| [cluster-cost](cluster-cost.md) | CPU per role of the new shard and attribute updates, beside 0.3.0 |
| [marketplace-peak](marketplace-peak.md) | The regional and the whole peak on separate machines |
| [time-profile](time-profile.md) | Where the time goes at full size, beside its limits |
| [search-operators](search-operators.md) | Combined postings, row codes and facets in one pass |
| [search-fan-out](search-fan-out.md) | The fixed costs of many shards and nodes |
| [search-queue](search-queue.md) | Starting search workers by the queued work |
| [large-shard-costs](large-shard-costs.md) | Rows, sorts, facets and fixed costs on 6.7 million listings |
| [text-matching](text-matching.md) | Vectorized unions, and the distance from the prototype |
| [file-pages](file-pages.md) | The storage's share of a search; huge pages gained nothing |
| [large-node](large-node.md) | One node with 30 million listings |
| [leader-cost](leader-cost.md) | Resolving updates without the source |
| [change-feed](change-feed.md) | The feed's cursor, decoding and hidden fields |
| [definition-updates](definition-updates.md) | Synonyms and new fields without a rebuild |
| [ranking](ranking.md) | Scripts and rank features as score functions |
| [vector-search](vector-search.md) | Quantized vectors and graphs as a background cache |
| [merging-two-homes](merging-two-homes.md) | Merging the writes of a cut-off home into those of its replacement |
| [restore-in-another-region](restore-in-another-region.md) | A restore that keeps the cluster's identity |
| [upgrade-test](upgrade-test.md) | An independent test of the upgrade, parity and zones |
| [daily-work-test](daily-work-test.md) | An independent test of the feed, definitions, ranking and vectors |
| [batch-executor](batch-executor.md) | One executor for all queries |
| [cached-reader](cached-reader.md) | The rejected alternative: Lucene's scorers on the cache |
| [cache-warming](cache-warming.md) | Filling the cache before a cutover |
| [read-path](read-path.md) | Routing, retries and overload at the gateway |
| [live-statistics](live-statistics.md) | Equal scores on every replica |
| [text-queries](text-queries.md) | `cross_fields`, fuzzy terms and score functions |
| [aggregations](aggregations.md) | Columnar collection, bounded responses and reused results |
| [search-page](search-page.md) | Highlighting, distinct counts and composed searches |
| [nested-fields](nested-fields.md) | Nested objects in one Lucene document, and similar items |
| [icu-analysis](icu-analysis.md) | ICU analysis, paths and compounds |
| [cars](cars.md) | Another mapping, arrays in the packed rows, and the comparison at 5 million listings |

| rebuilds | topic |
| --- | --- |
| [backfill](backfill.md) | Copying documents while they change |
| [rebuild-speed](rebuild-speed.md) | The CPU time and disk space of a rebuild |
| [one-pass-builder](one-pass-builder.md) | Final segments in one pass, and which fields a change affects |
| [pinned-rebuild](pinned-rebuild.md) | A local rebuild from partitions, each at its own tick |
| [partition-rebuild-test](partition-rebuild-test.md) | An independent test of that rebuild |
| [rebuild-takeover](rebuild-takeover.md) | When a copy waits for its peer, and when it builds the shard itself |
| [rebuild-safeguards](rebuild-safeguards.md) | Dropped fields, and pending manual cutovers |
| [rebuild-rollback](rebuild-rollback.md) | Returning to the previous generation |
| [resource-review](resource-review.md) | The verdicts on a design review's leads about memory, retries and serial threads |
| [rebuild-under-load](rebuild-under-load.md) | Parallel backfills, and when bulk work takes CPU from searches |

| faults and operations | topic |
| --- | --- |
| [failover](failover.md) | The time that one failure costs |
| [log-node-restart](log-node-restart.md) | Restarting on a disk that may be old |
| [restart-witness](restart-witness.md) | Restarting while another node is dead |
| [log-catch-up](log-catch-up.md) | A follower's backlog |
| [disk-faults](disk-faults.md) | Corrupt files and full disks |
| [membership](membership.md) | Replacing nodes while they serve |
| [lasting-stalls](lasting-stalls.md) | States from which the cluster did not recover by itself |
| [backup](backup.md) | Restoring home, and re-seeding the regions |
| [verify](verify.md) | Comparing replicas with home while writes flow |
| [security](security.md) | TLS, API keys and `init` |
| [monitoring](monitoring.md) | Metrics, logs and the status page |
| [load-inference](load-inference.md) | What `load` infers from a file |
| [lag-status](lag-status.md) | Shorter ticks, bulk jobs beside searches, and what is open |
| [connectors](connectors.md) | Flink, Hibernate Search and a database feed |
| [containers](containers.md) | The acknowledgement marker in a container, and readiness |

| tests and reviews | topic |
| --- | --- |
| [audit](audit.md) | Checking the promises from the client's side |
| [lag-after-faults](lag-after-faults.md) | Parents, pacing, log reads and ticks after a fault under load |
| [fault-campaign](fault-campaign.md) | Faults under load on separate machines |
| [simulation](simulation.md), [simulation-routes](simulation-routes.md) | The whole-cluster simulation, and its failing seeds |
| [generated-differential](generated-differential.md) | Generated comparisons with OpenSearch |
| [release-comparison](release-comparison.md) | The defects of 0.1.0, on running clusters of both builds |
| [mixed-versions](mixed-versions.md) | Testing a rolling upgrade |
| [test-changes](test-changes.md) | Each changed fault test, and whether it is as strict |
| [design-review](design-review.md) | Independent readings of the code |
| [declared-states](declared-states.md) | Explicit phases and listed transitions |
| [modules](modules.md) | Separating mappings, queries and messages from the roles |
| [ci](ci.md) | Running every test on one machine |
| [small-machines](small-machines.md) | Five regions on two cores |
| [aot-cache](aot-cache.md) | The JDK's ahead-of-time cache, which is not used |
| [final-fix-test](final-fix-test.md) | An independent test of the last fixes, the caches and compressed sources |
| [lease-test](lease-test.md) | An independent test of renewals on demand and the late replica |
| [manual-contradictions](manual-contradictions.md) | Each contradiction in the manual of 0.4.0, and which side was wrong |
| [manual](manual.md) | What the manual keeps, and how it was checked |
| [internals](internals/README.md) | Exact rules, thresholds and test methods |
| [last-features-test](last-features-test.md) | An independent test of nested, similar items, ICU, vectors and the parallel backfill |
| [final-promise-check](final-promise-check.md) | Recorded clients against each promise, and a second reading of the last fixes |
| [manual-test](manual-test.md) | A newcomer's test of the manual |
| [replaced-scripts](replaced-scripts.md) | Each deleted reproduction script, and its Java test |

| measurements | topic |
| --- | --- |
| [lag-measurement](lag-measurement.md) | The benchmark's method |
| [bench-overload](bench-overload.md) | How `bench` hid overload |
| [generated-store](generated-store.md) | Log nodes that compute unchanged listings |
| [time-profile-0.5.0](time-profile-0.5.0.md) | Where the time goes in 0.5.0, at the regional peak |
| [peer-comparison](peer-comparison.md) | CPU time beside a tuned OpenSearch |
| [interface-timings](interface-timings.md) | Requests and commands outside the workload |
| [large-data](large-data.md) | One large shard, and a store beyond memory |
| [first-cluster-runs](first-cluster-runs.md) | 2 million listings on separate machines |
| [twenty-million](twenty-million.md) | 20 million listings on separate machines |
| [regional-peak](regional-peak.md) | One region at its peak search rate |
| [targets](targets.md), [targets-0.4.0](targets-0.4.0.md) | The status of each speed target |
| [performance-0.3.0](performance-0.3.0.md) | The figures of earlier releases |
| [sizing-0.3.0](sizing-0.3.0.md) | Sizing with their costs |
| [churn](churn.md) | An hour of writes and searches |
