# 911. The PostgreSQL trigger inverted two changes of one statement

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** One statement repriced a listing and sold it in a function. The delete got version 3, and the older row version 4.

**Cause.** The trigger recorded `NEW`, and PostgreSQL runs the triggers of a nested statement first.

**Fix.** The trigger reads the table, for the old and the new id. `FOR KEY SHARE` is meant for `REPEATABLE READ`, whose snapshot can still have a deleted row of a reused id; that case was reasoned, not run.

**Cost.** One lookup by primary key per change. Users run `schema.sql` again, which needs PostgreSQL 14.

**Test.** The step "Repriced and sold in one statement" of `examples/postgresql/test.sh`, which `ClientExamplesIT` runs.
