# 163. Busy workers delay the revocation of a key

**Found by:** an independent model tester of clients, from a lead.

**How it showed:** Ten `_mget` requests with 200 source patterns occupied a gateway's workers. A key that had been revoked 21.5 s
earlier still deleted a document.

**Cause:** The key file was reloaded by a task in the workers' queue, while small requests bypass that queue.

**Fix:** A thread of its own reloads the file.

**Tests:** `HttpSecurityTest.revokesAKeyWhileNoWorkerIsFree`; the script `security_busy_workers_delay_revocation`.

**Cost:** One thread in each secure gateway.
