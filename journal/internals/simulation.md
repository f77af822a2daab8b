# The simulation

`bin/tidemark simulate` runs a whole cluster in one thread per seed, on a simulated clock, network and disk. The seed
chooses the topology, the settings and the faults, and a seed always gives the same run of one build.

```sh
bin/tidemark simulate --first-seed 1 --seeds 100000 --threads 32   # exits with 1 if a seed fails
bin/tidemark simulate --first-seed 4711 --seeds 1 --trace          # every fault and log line, with the simulated time
```

A seed takes 0.3 to 0.6 s of one core. `bin/test` runs seeds 1 to 1,000, and the first 150 with [log nodes in several regions](../../docs/recovery.md#choose-a-log-layout), which start at 1,000,000,001. It also runs 100 from 2,000,000,001, in which nodes have [zones](../../docs/membership.md#zones) and are lost after 1 or 3 s; each ends with the unattended loss and return of a zone or a node. The totals line ends with a
fingerprint, which is equal for equal runs. A change to the protocols changes what a seed does, so replay
a failure on the commit that found it.

[The journal](../simulation.md) records each long run.

## What runs
| real | replaced by a model |
| --- | --- |
| Segment logs, subscriptions, relays, routes to home, backfill pacing | The transport: delay, reordering, duplication, loss, partitions, late failure detection |
| The read point, and the gateway's read execution | HTTP and queries: a read returns every document of an index |
| Replicas: apply, commits, backfills, peer copies | Lucene: commits and snapshots in memory |
| The sequencer, catalog changes, rebuilds, restores of deleted indexes, re-seeds, drains, moves of home, shard moves, the replacement of relays and lost nodes, topology gossip | Raft and RocksDB: one committed history, with leader changes and delayed removals of members |

## A run
1. Home and one or two distant regions start, one of them with up to two spare nodes. Clients write and read up to three
   indexes, each with its own layout, through every gateway.
2. Twelve overlapping faults or operator actions follow, of the kinds that the seed enables (`FaultKind`). In half of the seeds, a new leader may make positions jump to the clock.
3. In half of the seeds one fault then lasts: a node is dead, paused, full or isolated, or a link is cut. With log nodes in three regions, all of home may be dead or isolated. Everything that
   it does not affect must catch up, finish its rebuilds and serve fresh reads.
4. In another third, nodes are lost for good: at a cutover, at a step of a drain, or just after a removal. A majority of each
   group stays up, and the same progress is demanded. The lost nodes must then be drained, if the region has enough others.
5. All faults end. Every replica must become exact and current, every rebuild and drain must finish, obsolete files must
   be gone, each region must pull one copy, and every gateway must serve.

| invariant | checker | checked at |
| --- | --- | --- |
| I3 | `OrderChecker` | every batch that a shard receives, and every record that it writes |
| I4 | `ReadChecker` | every tick that a replica reports, and every response |
| I5 | `DurabilityChecker`, `IsolatedPowerLoss` | every published point, sync and deletion; a power loss of a region that is cut off |
| I6 | `FreshnessChecker` | every response |
| I7 | `BulkChecker` | every message and chunk: the lanes and `backfill.max_rate` |
| I8 | `CutoverChecker` | every catalog and published point |
| I9 | `RestartChecker` | every vote of a relay |
| I10 | `WriteChecker` | every committed put and attribute update, the sum of each counter, and every refusal |

`PlantedDefectTest` shows that each checker reports a defect.

## What it does not cover
- Races between threads inside one task, and the code of the models' real counterparts. Other tests run those.
- Capacity under random faults. `CapacitySimulationTest` limits the CPU, disk and link of the same cluster in fixed scenarios, with the
  real flow control and pacers. `FlowControlTest` and `SharedLinkTest` test those by themselves. Only the seeds from 3,000,000,001 and
  `SearchOverloadTest` give reads a cost, and so run the real `CpuScheduler` and read queue on modelled cores. Gateways have no CPU limit.
- Reads that fail during random faults, hung disks and firewalls. `ReadAvailabilityTest` has fixed scenarios for those.
- Two relays of a region that lose their registers together when one returns on an old disk. That is outside the design.
- Adding nodes, and adding or removing regions. Spare nodes are members from the start.
- A restore that loses published writes. A re-seed replaces every generation, but no region serves another history. Only `LostTickTest` restores home, with writes that one relay has received.
