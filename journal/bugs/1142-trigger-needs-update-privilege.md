# 1142. The PostgreSQL trigger needed the UPDATE privilege, and recorded a delete under a row policy

**Found by** an independent model tester of the fixes of writes and feeds, on real processes.

**How it showed.** A role with only SELECT and INSERT could not insert. Under row-level security, publishing a draft put a delete into the outbox. No release had it.

**Cause.** The fix of 911 reads the row with `FOR KEY SHARE`, which needs that privilege, and applies the policy for updates.

**Fix.** The function runs as its owner, with a fixed search path, and fails if a policy would still hide a row.

**Tests.** The step "Listed by roles with few privileges" of `examples/postgresql/test.sh`, which `ClientExamplesIT` runs, and the script `postgresql_trigger_needs_update_privilege`.
