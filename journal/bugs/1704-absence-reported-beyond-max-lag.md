# 1704. A 404 was answered with a lag above `max_lag`

**Found by** an independent model tester of the core, once, in a recorded history on real processes.

**How it showed.** A preview under `max_lag=300ms` got a 404 for a missing generation, with `lag_ms` 305. The promise is RD-05.

**Cause.** A read checks its demand again after its operation, because the lag has grown meanwhile. It did that for a result, but not for an error.

**Fix.** A 404 describes the state at the read point, so it gets the same check. Other errors describe the request or the load, and are returned as before.

**Test.** `MaxLagReadTest`. The race has no script.
