# 20. A revoked key keeps writing through an open request

**Found by:** an independent model tester of upgrades and security.

**How it showed:** A chunked bulk whose header preceded the revocation deleted a document 45 s after it.

**Cause:** The key was checked once, at the header.

**Fix:** It is checked again when the handler starts, which covers slow bodies and pipelined requests, and before each batch
of a `_delete_by_query`. The connection closes after that 401.

**Tests:** `HttpSecurityTest.refusesARequestWhoseKeyIsRevokedBeforeItsBodyEnds`,
`DeleteByQueryTest.stopsWhenItsKeyIsRevoked`; the script `upgrade_revoked_key_open_request`.

**Cost:** A second SHA-256 of the key per request; not measured.
