# Taking a cutover back

2027-01-08. **Decision:** a generation has a fixed number, which names its shards, and a public number, which a rollback raises. A rollback
makes the previous generation the target again, and regions return to it by an ordinary cutover. The rollback of one region raises the
public numbers of both generations, in the catalog that switches the region.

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

## One region
The rollback above ends the rebuild everywhere. An operator whose third region lacks the CPU for the new layout wants to return only that one,
and to try again later.

| option | verdict |
| --- | --- |
| A public number for each region | One number would name different layouts in different regions, which clients and the audit rely on never happening. Not built. |
| Raise only the previous generation's number | Regions that have not switched go from 1 to 3, and their cutover would lower that to 2. `models/rollback.pml` finds it (`KEEP_TARGET_NUMBER`). |
| Store the request, and switch when the region is ready | It needs a new component in the catalog, and a way to cancel. Not built. |
| Raise both numbers and switch the region in one catalog, or refuse | Chosen. The result is an ordinary manual rebuild from 3 to 4, so the catalog's format, the read point and the index nodes are unchanged. |

Two places had used the public number as an identity. An abort looked for it among the regions' fixed numbers, and would have been accepted while
a region served the target (`ABORT_BY_PUBLIC_NUMBER`). The rebuild's progress would have been discarded in every region. Both use the fixed number now.

**A mistake.** We did the same to points in time, so that they would outlive the renumbering. The audit on separate machines then found one watermark under
two generation numbers: the hits were right, but the label came from the current catalog. A point in time ends with its public number again (`PointInTimeTest`).

`RegionRollbackTest` switches regions in both directions during the simulation's faults. It passed 150 seeds, of which the build runs 12.

## Priority
A retained generation was background work, which is suspended while searches queue. A layout that is too slow for the search load is a likely reason
for a rollback, and would have kept the previous generation from ever being current. We found this by reading, not in a run. A retained generation and
the target of a rollback now have the priority of a serving one. The price is that searches cannot take that CPU time during the retention.
