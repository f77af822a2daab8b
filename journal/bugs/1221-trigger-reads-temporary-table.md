# 1221. The PostgreSQL trigger read a session's temporary table in place of `listings`

**Found by** an independent model tester of clients, on real processes. No release had it.

**How it showed.** An import staged its rows in a temporary table `listings`. A sold listing stayed in the index, and an active one was deleted.

**Cause.** PostgreSQL searches the caller's temporary schema first unless the search path names it. Since [1142](1142-trigger-needs-update-privilege.md), the function also has its owner's rights.

**Fix.** The function's search path ends with `pg_temp`. It costs nothing.

**Test.** The step "Sold beside a temporary table" of `examples/postgresql/test.sh`, which `ClientExamplesIT` runs.
