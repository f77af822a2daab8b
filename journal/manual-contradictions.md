# Contradictions in the manual of 0.4.0

An independent model reader listed 25 pairs of statements that contradict each other or the brief. Each was compared with the code, or with the entry of its bug.

## The product is wrong

The promise stays as it was, and the bug is in [the list](bugs/README.md).

| promise | bug |
| --- | --- |
| A lagging region still answers. | 75, 77 |
| A rebuild has no downtime. | 820, 822 |
| A leader's failure fails no write. | 257 |
| A power loss of a region is survived while it is cut off. | 948 |
| 400 million listings and 200,000 searches/s | None: these are [missed speed goals](../docs/performance.md). |

## A sentence was wrong or incomplete

| subject | what holds |
| --- | --- |
| Deleted documents and connectors | The default keeps a delete final. Only an index that asks for `allow_recreate` relists an id, as P2 already said. The README now says so too. |
| The watermark of a point in time | The client asks for that older state by name. P3 said so, and the README did not. |
| The exceptions to the guarantees | The faults outside the fault model are exceptions too. |
| A new `_source` filter before the cutover | Hits, scores and aggregations come from one generation. The filter only removes fields, and waiting for the cutover was the leak 291. |
| "Durable in the home region's log" | With three log regions, which an operator chooses, a majority spans two regions. |
| Exact reads and `knn` | The choice of neighbors is approximate by design. A document that is stored unindexed is the limit of bug 17. |
| A 4xx is not saved | A write by query reports its saved writes in counts, and never in a bare error. |
| `write.min_rate` | Low-priority writes keep a quarter of it. |
| The role `read` and monitoring | Slow and running searches show other clients' queries, so they need `admin`. |
| The acknowledgement marker | A relay's expires after 30 s. |
| Changes in place | The README's summary omitted `_meta` and `search_analyzer`, and promised every unwritten field. |
| A deleted index's 24 hours | That is the default. |
| A rebuild's cores | Up to half of them (`BackfillLimits`), as far as they are idle. |
| The minimum share of bulk work | It differs by class, so I7 now refers to that table. |
| Rank features | They are attributes without doc values (`AttributeFields`). |
| Ignored parameters | The list lacked those of vectors and dynamic templates. |
| Shopware's `number_of_replicas` | It is capped at one copy per index node (`ShardBalancer`), not refused. |
| One `cluster.yaml` | A replacement needs the new file only on the new node. |
| The state `mismatch` | The API has the flag `history_mismatch`, which only `tidemark status` shows as a state. |
| `bin/test` | The tests of connectors are a profile. |

## A second reading of the qualified promises

An independent model, which wrote none of them, compared these with the brief and the bugs' entries. It ran nothing.

| qualification | verdict |
| --- | --- |
| P3, `knn` | It hides no bug. 0.4.0 promised approximate recall only, and the wrong answers of `knn` (660, 884 to 886, 1442) were fixed. But "only" was false: a large `cardinality` is an estimate too. P3 now says so. |
| P5, hidden fields | It hides no bug, but is a real exception to the brief's "never a mix": before its cutover, a region applies both filters, so a source can lack a field that its generation returns. That is the fix of the leak 291, and the manual of 0.4.0 stated it. P5 now limits it to sources and highlights. |
| The introduction | **It could hide bugs.** The faults that are not survived include the remainders of 84, 296, 297 and 860. They are known issues too, and the introduction now calls such a fault a bug. One row has no bug: the lag of a region that starts under full load on few cores. It belongs with 84. |
| README, promise 1 | It hides no bug. The default layout keeps the brief's promise, and three log regions are the operator's choice. |
| README, promise 2 | **"Unless its index allows relisting" is wider than P2.** It exempts the whole index, and so would excuse 1010 and 1140. The exception is only a client's new write. |
| README, promise 3 | It hides no bug. The client names the older state, and P3 had the exception in 0.4.0. |

## Promises of 0.2.0 and 0.3.0 that the manual of 0.4.0 weakened or omitted

The same reader settled these **by reading** the code, the names of tests, the changelog and `internals/`. The ids are those of [the promises of 0.2.0](bugs/promises.md), but for WR-21, the order of catalog changes.

### The product is or was wrong

| id | old promise | bug |
| --- | --- | --- |
| BR-03 to 05 | The watermark does not fall beside one old relay disk. | 860, open |
| BR-02 | A region shows the writes that it has received. | 981, open |
| BR-04, OP-05 | After a rollback of home's disks, no new write wins over a lost one. | 299, fixed by the hold and the merge |
| BR-06, FT-17 | Reads continue beside a dead relay, and after a restart without a reboot. | 151, open; the cost of the fixes of 6, 297 and 520 |
| BR-12, RB-16 | A rebuild refuses no search. | 820 and 822, fixed; 821, open |
| FT-01 | No wrong answer | 872, fixed; 801 was OpenSearch's error |
| FT-16, 19 | Home resumes after a power loss. | 948, open |
| FT-22, RD-05 | Wall clocks have no effect. | 296 and 701, open. The bounds on monotonic rates are assumptions of the leases. |
| WR-01 | A cut-off home's writes survive a restore elsewhere. | 896, 904 and 905, fixed. Two homes cannot be avoided without contact, so their writes need `export` and `load`. |
| WR-04, 21 | A delayed change never follows a later one. | 265, 282 and 1010. A proxy's delay is invisible, so a deleted index can be restored. |
| WR-07, 08 | A repeated delete removes no relisting. | 968, fixed |

One lead is new. `BatchJobSimulationTest` measures the lag in a job's first 6 s, before the job is detected, and asserts nothing about it. So no test there shows that those seconds stay within 3 s (WR-18, 301).

### Changed on purpose

| id | change | reason | upgrade step |
| --- | --- | --- | --- |
| WR-03, 07, 08 | The last external version decides. | 285 | 0.4.0 |
| WR-16, 18 | A job has low priority. A single write is still served round-robin, but becomes visible behind the job's backlog. | 301 | 0.4.0 |
| WR-17 | A slow node or region slows writers; a paused or recovering one does not. | 75, 84 | 0.3.0 |
| WR-13 | An action line with a readable name fails only its item. | Items fail alone. | None needed |
| RD-01, SE-05, 06 | `knn` is approximate. | A new query | None needed |
| RD-07 | A region in `mismatch` refuses demands. | Its positions cannot be compared (26). | None needed: 0.2.0 said so in OP-04. |
| FT-04 | A forced node must not return to an earlier machine. | The override skips the check; without it, an old disk is survived. | None needed |
| FT-08 | A rebuild without space fails. | It had looped. | 0.3.0 |
| FT-21 | In a catch-up, other indexes wait for up to 45 s. | The wait had no limit (246). | None needed |
| RB-12 | A rollback can need a confirmation, or get 409. | 291; `dynamic: strict` | 0.3.0, 0.4.0 |
| BR-12 | A change of analyzers pauses that index's searches. | It had taken a rebuild. Other indexes continue (937). | None needed |
| SE-04 | `ignore_mapping` needs `admin`. | A leak | 0.3.0 |
| SE-05, 16 | Attribute updates keep ties, and do not conflict with a query that does not read them. A write by query can get 412. | Counters; 283, 284 | 0.4.0; none for the lesser conflict |
| SE-13 | A point in time can end for lack of memory, or at another region's rollback. | A bounded heap; the renumbering | None |
| SE-17 | Compression | It is the default. | 0.4.0 |
| OP-03, 20, 21, 23 | The write hold, replaced nodes, `wan_bytes`, `bootstrap` | 287, automatic replacement, 302, 298 | 0.4.0 |
| OP-24 | A voting relay exceeds its retention in a catch-up. | It keeps the replicas' replay, until its disk is full (248). | None |
| SC-03 | `GET /_ready` needs no key. | A new endpoint for load balancers | None needed |

These rows look like a more exact manual of the same behaviour, but were not compared with the code of 0.2.0: FT-01 (the audit), CL-04, 05 and 09, OP-09 and 19, and LM-01. A commit that Lucene refuses holds nothing that a peer or home lacks.

### Only the sentence was gone

| id | restored in | evidence |
| --- | --- | --- |
| WR-03, 04, 12, 13 | `writes.md` | `WriteResponses`, `refreshRegions` at the leader, `SourceMerger`, `LineCursor` |
| RD-03, 07; LM-05 | `api.md` | `ResponseWriter`, `RegionRead.findShortfall`, `HttpConnection` |
| RB-03, 06, 09, 10, 13, 17 | `rebuilds.md` | `CatalogEditor`, `RebuildMonitor`, `RebuildCommand`, `RebuildRecoveryTest` |
| FT-10, 14 | `guarantees.md`, `recovery.md` | `LinkFailureIT`, `RecoveryTest.catchUpServesTheOldPointAcrossARestart...` |
| SE-01, 13 to 15 | `compatibility.md`, `search.md` | `ResponseComparison`, `PointInTime`, `ScrollTest` |
| OP-02, 16 | `backup.md`, `deployment.md` | `RestoreCommand`, `BackupTest`, `MembershipIT` |
| SC-02, 05, 06 | `security.md` | `RatisConfiguration`, `AccessControl`, `ApiKeys`, `CertificateAuthority` |

The others are internal details, or follow from a sentence that remains:

- **Seen in the code or in a test's name:** RD-10 (3 s) and 11, RB-02 and 04, FT-15 and 18, SE-04 and 12, CL-03, 14 and 15, OP-06 and 22, SC-02 (the claimed name), 03 and 08, LM-04 and 12.
- **Seen only in `internals/` or elsewhere in the manual:** WR-06, RD-10 (5 s) and 12, RB-07, 12 (overload), 14, 15, 17 (a minute) and 20, FT-03, 06 and 11 to 13, SE-06, OP-07, 12 and 24.
- **Holds with a known exception:** SE-07, since single library calls can exceed 100 ms.

**Not settled:** SE-09 and 10 (left to the comparison with OpenSearch), OP-04 (the 1 s), OP-10 and LM-03.
