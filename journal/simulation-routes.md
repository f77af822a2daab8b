# Failing seeds: routes and registers

2027-01-06. **Outcome:** the failing seeds below were fixed. [lasting-stalls.md](lasting-stalls.md) supersedes the wait of the read
point at a cutover.

Of the 60 failures in 100,000 seeds (`simulation.md`), these are the 35 with a lasting fault. None lost data or gave a wrong
answer. Each fix was applied to the commit on which the seed fails, and the seed was replayed.

| seeds | symptom | cause | fix and test |
| --- | --- | --- | --- |
| All 19 with a broken pair | A backfill never ended, so a rebuild or the region's read point stood still. | The node that ran it could not reach the WAN relay. Another relay answered with the WAN relay's name, and the client then skipped that unresponsive relay again. The node was live to the other two relays, so the other replicas left the backfill to it. | Another relay passes the request on. `RelayTreeTest` |
| 94484 | With one relay paused, the other two confirmed no point, for good. | Both had been wiped, and had merged each other's empty incarnation numbers. One then learnt the other's old number from the third relay, and so fenced all its replies. Only a merge with the paused relay would have told the fenced one. | Each relay asks its peers for its own number once a second. `ReadPointSimulationTest` |
| 13 others | The read point stood still after a catch-up. | A replica that had moved away counted as the second copy; see `simulation.md`. | |
| 35955, 55206 | Fresh reads stopped after the region had been current. | The checker. A commit that had been corrupted earlier was found during the lasting fault, on the only live replica of its shard. That is a second fault. | The checker waits for the region again; see `test-changes.md`. |

A first idea for the broken pair was a route of the transport (`Address.via`). A relay still names a paused WAN relay for
350 ms, and a request that was routed to it in that time would have waited for its 50 s timeout. The relay that passes a
request on watches the WAN relay's heartbeats instead.

## The second run

Of 100,000 seeds on `f27ba07`, four failed during a lasting fault. Each fix was again replayed on that commit.

| seeds | symptom | cause | fix and test |
| --- | --- | --- | --- |
| 17440, 96862, 97528 | An index node opened no replica, so its region published no point. | It had learnt the point from one relay, which then went down. The other two had lost their disks and with them that point's catalog, and the node delivered no view without it. | It falls back to the point of its last view. `RelayRegionLinkTest` |
| 61633 | After a power loss, no index of a region answered while one node was isolated. | The registers had passed a cutover, but the stored published tick had not. The relays therefore waited for a shard of the new generation whose only copy was on that node. | A cutover that the relay's own register has passed counts as done. `CandidateSelectorTest` |
