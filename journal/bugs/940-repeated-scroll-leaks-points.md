# 940. A scroll with `max_lag` leaked one point in time per attempt

**Found by** an independent model tester of the design, on real processes.

**How it showed.** The third or fourth scroll got 429, although the client had cleared each one.

**Cause.** A read is repeated if its result misses the demand, but the first page closed its point only after a failure.

**Fix.** An attempt registers an undo action, which runs at the next attempt, and at the end unless the client gets status 200. Opening a point in time, and a page that cannot be rendered, follow the same rule.

**Test.** `RepeatedReadTest`.
