# 264. `PUT _mapping` returns 200 although its rebuild has failed

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** A stored `"XL"` did not fit an added `long` field. The rebuild failed, but the request waited for its whole timeout, and returned 200 with `acknowledged: false`, as for a slow rebuild.

**Cause:** The gateway only polled whether its region served the new mappings.

**Fix:** It also stops once a later catalog of the same history has discarded the generation. A failure gets 400 with the rebuild's error, an abort 409, and a deleted index 404.

**Tests:** `GatewayRoleTest.reportsTheFailedRebuildOfAMappingUpdate`; the script `rebuild_put_mapping_hides_failure`.

**Cost:** None. A rebuild that fails after the timeout shows only in `GET /{index}/_rebuild`.
