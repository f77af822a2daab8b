# The read point

2027-01-06. **Decision:** a max-register on three relays, which every search reads. [lasting-stalls.md](lasting-stalls.md) supersedes
the rule for a replaying replica, and [restart-witness.md](restart-witness.md) adds a third way to restart.

## Problem

A region has several replicas of each shard, and they run at different speeds. A gateway that asks "any replica" can
show version 7 and then version 6, or mix shard A at one position with shard B at another. P2 and P3 must hold across
all gateways, so per-gateway or per-session memory is not enough.

## Options

| option | why not |
| --- | --- |
| Sticky sessions or a client token | Holds per client only. Two shoppers, or one behind a load balancer, see a sold item return. |
| A region leader that publishes the point, with leases | Leases rest on clock rates and stall every search for an election. Without leases it needs a quorum round anyway. |
| Publish only when every gateway has acknowledged | A paused gateway stalls the region, or must fence itself by a timer. |
| Wait for all replicas, then ask any | The slowest replica sets the lag, and two replicas still switch at different instants. |
| **A max-register on three relays, read by every search** | Chosen. One LAN round trip per batch of reads, no leader and no timing assumption. |

These were compared by reasoning, not by measurement.

## Decisions made while building it

- **Relays propose, gateways only read.** Index nodes report to the relays, so the relays know the candidate first. A
  gateway sends the last point that it saw. The point then moves without reads, and a gateway needs no replica state to
  be correct.
- **A read never waits for an fsync that it does not need.** A relay answers with its durable value while a higher one is
  being written. Only a write-back waits.
- **The first round keeps listening during a write-back.** If one relay has accepted a tick that the others cannot sync
  (it was the last to hear from home), the other two still form a majority at the older value.
- **One floor for both restart paths.** Merging both peers and asking home each give an upper bound on the points that
  were published before the restart. The relay takes the lower and answers only at or above it. The merge continues in
  the background after home has answered, so the incarnation number is always raised in the end.
- **The incarnation number takes two rounds.** The first idea was to let each peer increment its own copy. That fails
  when the peers' copies differ: the lower one, incremented, need not exceed the number that the old process used.
- **"Behind" is measured in time, not ticks.** A count of ticks never expires when writes stop, so a replica that stalled
  one tick short would hold the point for ever. A replica is behind when it lacks a tick that a sibling has held for
  200 ms.
- **A replica that is replaying counts; one that is backfilling without the point does not.** If the only replica of a
  shard did not count during replay, the other shards would move the point on and an overloaded replica would never
  reach it. If a backfill counted, one wiped node would stall every index of the region for minutes.
- **A recovering relay does not answer index nodes.** An empty relay that replays its log passes through old catalogs, and
  an index node that believed one would delete the replicas of every newer index. Found by reasoning, before it ran.
- **The read point keeps its own catalogs.** After a gap the point is older than the relay's log, and gateways still need
  the catalog at the point.
- **The replay floor moves only while home is reachable.** After a power loss of a region that is cut off, the relays come
  up before the index nodes, and a floor computed from no reports would release the only log that leads back to the point.

## The lag bound

A relay notes its monotonic time t and asks home for the commit position p. Every write saved before t is at or before
p, so a point at or past p is fresh as of t. The relay sends the age of that sample with its register value, and the
gateway subtracts it from the time at which it *sent* the exchange. Each step can only overstate the lag. The price is
that `lag_ms` exceeds the true lag by up to a one-way delay plus the 100 ms probe interval.

## What the tests can see

`ReadPointSimulationTest` runs 40 seeds of wiped, rolled-back, paused and partitioned relays. With rules removed:

| removed rule | failing tests of 45 |
| --- | --- |
| agreement of the two replies | 7 |
| the restart floor | 1 |
| the incarnation check | 0 |

The incarnation race needs a reply that is delayed across a whole restart, which the random schedule never produced.
`ExchangeClientTest` scripts it instead.

## A counterexample in the built register

The Spin model of the register as built found a lost point that needs both restart paths. Tick t is on relays 0 and 1.
Relay 0 rolls back and takes home's position as its floor, but no exchange has raised its register yet. Relay 1 then rolls
back and merges relays 0 and 2, which are both below t.

The proposed fix was to pass floors along in merge replies. It was rejected: when a whole region restarts during a
catch-up, every relay would inherit home's position and the region would answer nothing until it had caught up. Instead
a relay reports itself recovered only once its register has reached the floor, so the trace is two overlapping disk
losses and health shows it. The same review showed that two *empty* disks can be detected, and that three empty relays
would have served watermark 0. A merge now gives no floor when two registers are empty. Two relays rolled back to old
disks at the same time remain undetectable without home.

## A restarted replica

`RestartedReplicaTest` kills or wipes one of four index nodes in the whole-cluster simulation, restarts it, and reads every
10 ms. It measures how long the point stays behind a tick that all other replicas hold. No read failed in 60 seeds, and
the slowest took 65 ms. But a replica whose tasks were 40 times slower, like those of a cold process, counted again each time
that it came within 200 ms of its sibling, and then held the point until it was behind again. A replica that has been
behind is now awaited only after it has kept up for a second.

| longest delay of the point, 30 seeds each | before | after |
| --- | --- | --- |
| The node dies | 180 to 250 ms | The same |
| It restarts at normal speed | 20 ms | 20 ms |
| It restarts slowly, until it first holds the point | 10 to 130 ms | 10 ms |
| The next 4 s | 200 to 250 ms | 20 ms at most |

One seed of the second row showed 210 ms in both versions. That was the end of the wait for the dead node, after an outage of
half a second. Awaiting only replicas that hold the point would have been simpler, but a replica that is always one tick
slower than its sibling would then never serve again.
