# Taking a cutover back

2027-01-08. **Decision:** a generation has a fixed number, which names its shards, and a public number, which a rollback raises. A rollback
makes the previous generation the target again, and regions return to it by an ordinary cutover.

## The problem
After one region had switched to a bad generation, an abort and a new rebuild both got 409. The only way back was to switch
every region to the bad generation, and then rebuild.

## Options
| option | verdict |
| --- | --- |
| Allow a new rebuild while one is running | Small, but the bad layout serves for a whole rebuild, and the regions that never switched rebuild for nothing. Not built. |
| A new generation that adopts the old one's files | Every replica would have to close, rename and reopen its directory, crash-safely. Not built. |
| Raise only the number that clients see | Chosen. Index nodes and the read point need no new state: the shards are the same, and the cutover has its usual checks. |

Retention is off for an automatic cutover without `keep_previous`. It doubles the disk and the CPU for writes, and a region
that is cut off would otherwise impose that on all others; for the same reason, only reachable regions prolong it.

A region's report from just before its cutover still lists the old replicas. Without retention, a rollback that trusted it
would switch the region to shards that are being deleted, and stall its reads for a rebuild. So a replica counts as ready only
once it holds a tick after the rollback.

There is no new Spin model, because the cutover protocol is unchanged. The simulation and the audit roll rebuilds back.
