# 213. A bulk continues after its key's revocation

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** Over a link of 4 Mbit/s, a bulk saved 56,000 documents after the gateway had begun to refuse its key.

**Cause:** The fix of [146](146-revoked-key-waiting-read.md) let a started bulk end, because all of it was sent under a valid key. But it can run for
minutes, and an operator who revokes a key wants its deletes to stop.

**Fix:** The key is checked before each further sub-batch. The remaining items get that 401 or 403, and the saved ones keep their results.

**Tests:** `DeleteByQueryTest.stopsABulkOfDeletesWhenItsKeyIsRevoked`; the script `security_revoked_key_running_bulk`.

**Cost:** One SHA-256 per sub-batch; not measured. The sub-batch that has already been sent is still executed.
