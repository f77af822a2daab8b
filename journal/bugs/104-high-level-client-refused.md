# 104. Four plain calls of the high-level REST client got 400

**Found by** an independent model tester of clients.

**How it showed.** The upsert, `deleteByQuery`, `putMapping` and `createPit` failed with default options.

**Cause.** The client also sends `doc_as_upsert` in the URL, its batch size as `size`, `ignore_unavailable=false`, and a body that
repeats the URL. The example made none of these calls.

**Fix.** Each is accepted. `doc_as_upsert` in the URL alone is still refused, and so is `stored_fields` on a get, which the client
does not send by default.

**Tests.** `ApiContractIT.acceptsWhatTheClientsSend`; the script `clients_high_level_client_refused`, with the real client.

**Cost.** None.
