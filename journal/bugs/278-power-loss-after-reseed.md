# 278. A power loss just after a re-seed arrives stops a cut-off region's reads

**Found by** the simulation, in seed 4002352 of 20,000. It has not been shown on real processes.

**How it shows.** A region is cut off and loses power during a re-seed. Afterwards it does not serve one index (I5).

**Cause.** Relays that have passed a re-seed serve no earlier record. Replicas commit the read point only once they notice that gap, so after a power loss in between they cannot reach the point again.

**Fix.** A replica that lacks a superseded point reopens it from its commit, as it does with a point that it has passed. It reads the records page by page with `ReplayRequest`, which names the point's history. The
replica compares its commit with that history, and the relay each batch. This also covers a node that was down when the re-seed arrived.

**Rejected.**

- An urgent commit while the point is below the re-seed only narrows the window.
- Relays that wait for those commits before they pass a re-seed would wait for every dead or full node.
- Serving the old records to subscriptions. A subscription compares histories only through its own position, so a replica before the end of the backup could receive the wrong one.

**Tests.** `RecoveryScenarioTest.isolatedRegionServesItsPointAfterAPowerLossDuringAReseed`, `SupersededLogClientTest`, `models/reseed_replay.pml`.

**Cost.** One request type, which a relay of release 0.3.0 rejects; the replica then asks the next. For each page of 4 MB, the relay reads its segment from the start to learn the history. That was not measured.
