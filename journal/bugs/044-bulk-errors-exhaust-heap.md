# 44. A bulk with failing items exhausts the gateway's heap

**Found by:** an independent model tester of the clients.

**How it showed:** 100,000 deletes (2.9 MB) for an index name of 8,000 characters ended the process, and so did 530,000 for a
missing index with a valid name.

**Cause:** Each item reserved 384 bytes, but its result repeats the index name, the id and an error of any length. The
response was then copied once more.

**Fix:** `BulkMemory` counts those texts. What the gateway knows is reserved before any item is sent, so a refusal (413 or
429) saves nothing. Home's errors are reserved as each sub-batch returns. By then items may be saved, so errors that do not
fit keep their status and type, and get a short reason. A response with errors or over 10,000 items is measured first and
written into one array.

**Tests:** `GatewayRoleTest.reservesTheNamesAndErrorsThatABulkResponseRepeats`; the script
`clients_bulk_errors_exhaust_heap`.

**Cost:** Those responses are serialized twice. Not measured.

**Rejected:** Reserving while the response is written: a refusal at that time would hide which items are saved.
