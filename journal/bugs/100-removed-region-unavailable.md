# 100. A removed region deletes its replicas

**Found by:** an independent model tester of the operator's procedures.

**How it showed:** Two seconds after its removal, a running region answered 503 instead of stale results.

**Cause:** It received the catalog that removes it, which places no shard there.

**Fix:** A relay does not take that catalog, unless it knows a later topology that has its node again.

**Tests:** `RelayMembershipTest.stopsBeforeTheRemovalOfItsRegionUntilThatIsAddedAgain`; the script
`operator_removed_region_unavailable`: 25 of 25 reads succeeded.

**Cost:** A relay decodes each catalog once more; not measured.
