# 1220. A second `changes` with the same cursor file left the copy wrong

**Found by** an independent model tester of clients, on real processes. No release had it.

**How it showed.** A second run fetched a page with a put, and applied it after the first run had applied that listing's delete. Both exited with 0.

**Cause.** `FILE.lock` was held only during each page's shell command, and each run kept its position in memory.

**Fix.** A run locks `FILE.owner` before it reads the cursor, and until it ends. A second one exits with 1. `FILE.lock` remains for a consumer that outlives its run ([1141](1141-stopped-consumer-outlives-lock.md)).

**Cost.** One more file.

**Test.** `ChangesCommandTest.refusesACursorFileThatAnotherProcessUses`.
