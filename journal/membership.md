# Membership changes

2027-01-06. **Decision:** a region's voting relays are a versioned set in the register, and every role is replaced by adding, draining
and removing. [lasting-stalls.md](lasting-stalls.md) adds the handover by a leaving relay and the rule for a removed log node.

## Problem

Nodes of every role must be replaceable while the cluster serves. Log nodes had Raft's own reconfiguration, and index nodes
already kept a moved replica until its successor was ready. The hard part was the three relays that hold a region's read
point. With relay A replaced by D, the sets {A, B} and {D, C} are both majorities of some configuration and share no relay.
A gateway with an outdated topology could read the first while the second moves on.

## Options for the relays

These were compared by reasoning. The chosen one was model-checked.

| option | why not |
| --- | --- |
| Wait until every gateway has the new topology | A paused or dead gateway blocks the change for ever. |
| Joint quorums over both sets | Every exchange needs two majorities during the change, and ending the change has the same problem. |
| One incarnation number per slot, which the successor raises | The replaced process can restart, run the same merge, and take the slot back. It still needs a version from home. |
| **A versioned voting set, stored in the register and sent with every reply** | Chosen. The successor merges both other relays, which stores the new set on them. Any old majority contains one of the two, and its reply disqualifies the old relay. |

An outdated gateway keeps working on the two relays that both sets share, so nobody waits for it.

## Decisions

- **The set comes only from a catalog or a peer.** The new node's `cluster.yaml` lists it among the first three relays
  before home has agreed.
- **Each voter carries the version at which it joined.** Otherwise a relay that is replaced and later chosen again would be
  valid at once, with the floor of its first period.
- **Home's floor is closed to the successor only until it has merged once.** It then reports to home, and a second catalog
  ends the change. Closing it for ever would leave the successor unable to restart while a peer is down.
- **A relay is added as a leaf and promoted by a drain.** It has the log before it votes, and there is one procedure for
  every role: add, drain, remove.
- **The leader keeps no state for a move.** Each step is a function of the catalog and one region report. A move is one
  catalog change, not an add and a drop.
- **A node ignores a topology that lacks it.** A new node replays catalogs from before its region existed, and a removed
  one receives its own removal. Either would have left the roles with an empty list of relays.
- **Storing the topology is not enough.** A gateway that was down while all its relays were replaced knows no live source
  of catalogs, so nodes also gossip it.

## What the checks found

`models/relay_replacement.pml` holds for one replacement and one rolled-back relay (3.7 million states, one tick). Each of
its five rules is violated when removed. Two of them concern another relay that restarts with a disk from before the
change: it must restart its merge when a peer shows a newer set, and must not answer at home's floor before its log has
the catalog at that position. A rollback that overlaps the replacement loses a point, as two overlapping disk losses do.

`RelayReplacementTest` runs 25 seeds of six replacements each, with the old relays running and one gateway outdated.
Without the comparison of voting sets, 22 of its 28 tests fail.

The whole-cluster simulation failed 4 of its fixed seeds once the leader balanced shards. Three came from a checker that
assumed no shard ever moves. Reading the rule for them showed that an old holder deleted its copy once the new one held
any tick at or past the point, although a stalled point may be older than all of them; it now also needs a tick at or
before the point. The fourth was an older bug: a restarted relay reported point 0, and an index node deleted an index that
was in neither the catalog at 0 nor the latest, but was read at the real point.

## Graceful shutdown

`MembershipIT` saw no failed request in 122 s of changes and restarts, but its load uses few connections. A benchmark run
(30,000 listings, 500 writes/s, 100 searches/s, nine processes sharing nine cores of an overloaded machine) lost 4 requests
in one of three restarts. The gateway closed its idle connections 1 s after SIGTERM, while the client was still taking them
from a large pool, one per request. It now waits until no connection has ended for 1 s. In the same run, requests to a
gateway that had just started took up to 5.7 s, while its node spent 10.8 s on the index warm-up; none failed.

After the change, a run with three restarts under load, two of them of the leader, had no failed request. Writes through a
gateway that had just started still took up to 4.7 s, which broke the 3 s lag limit for 597 checks. The machine's load average
was about 100, so the share of the cold JVM in that is not known.

The model with two ticks did not finish in 15 minutes.

## A handover left writes unknown

On two cores, `MembershipIT` once got ten 503s while the leader was being replaced. Before a handover the log refuses new
entries and commits those that it has. But the proposer stopped at the first refusal, and reported as unknown both the
entries that were about to commit and the refused one, which it had already counted as appended. It needs only a batch
that is sealed within one commit's time, so the test's light load had rarely hit it. The proposer now keeps a refused
entry unappended, and stops once the earlier ones have completed. A request whose records span a committed and a refused
batch is still reported as unknown.
