# 897. The region of a destroyed home served the backup as fresh

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** After the documented restore on empty machines, home's region returned a deleted listing, with `stale: false` and under `max_lag=1s`, until `recover` had loaded it.

**Cause.** Empty relays follow the restored home at once, and nothing on the read path looked at the write hold.

**Fix.** A gateway reads no document at a point whose catalog has a write hold (`RegionReader.readDocuments`). That point has no lag bound, health is red, and `/_ready` is 503.
A region other than home's that already has a point keeps it until the hold ends (`CandidateSelector.keepsPointDuringHold`), so it answers as stale, like a region that is cut off.

**Rejected.**

- *Publishing no point during a hold.* The gateway would have no catalog, and `refresh`, a rebuild and `reseed --before-load` would never end.
- *503 in every region that follows home.* A hold also begins unattended, when home loses its last records. The regions that were just behind those would stop answering until an operator acts.
- *Letting home's region keep its point too.* Its relays usually share home's disks, so they return from the same snapshot. The model shows this with `KEEP_HOME_POINT`.

**Tests.** `WriteHoldReadTest`, `CandidateSelectorTest.keepsOnlyTheOwnPointOfARemoteRegionDuringAWriteHold`, `BackupIT.holdsWritesUntilEveryExportIsLoaded`; `models/held_reads.pml`. Each of the first two fails without its rule.

**Cost.** Those regions answer no search during the hold. Through a gateway of a region that keeps its point, each change of the catalog waits for its timeout. No format changes.

**The limits.** Definitions (`_mapping`, `_alias`, `_cat`) stay readable, labelled as stale, because a recovery by hand needs them. A gateway of 0.4.0 still serves the backup.
A home that lost writes without a restore begins its hold only at a region's report, and its own region answers until then ([297](297-old-relay-disk-vouches-for-rollback.md)).
