# 1960. A revoked relay that kept running stalled its region's backfill

**Found by** a run of the fix of [923](923-removed-node-keeps-access.md) on real processes. By reading, 0.5.0 has it too, for a voting relay that was removed after the backup.

**How it showed.** With TLS, `recover` revoked the first voting relay of the home region, which was still running. After the re-seed, the region's backfill made no progress for 160 s, until the run was ended.

**Cause.** A revoked node still answers heartbeats, so it counted as responsive. `BackfillClient` chose it, and moves on only after status 503, which a refusal by the transport is not.

**Fix.** The transport reports a revoked node as neither responsive nor reachable, so every router avoids it. The same run then finished `recover` in 27 s.

**Test.** `TransportTlsTest.refusesARemovedNodeOnOpenConnectionsUntilItIsAddedAgain` fails without the fix.
