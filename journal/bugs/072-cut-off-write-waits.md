# 72. In a cut-off region every write waits 3 s

**Found by:** an independent model tester of clients' histories.

**How it showed:** Writes 8, 11 and 14 s after a cut each took 3 s to get their 503.

**Cause:** Each call measured the time without a route from its own start.

**Fix:** The client measures it across all calls.

**Tests:** `RoutingHomeClientTest.failsAtOnceWhileHomeStaysUnreachable`; the script
`history_cut_off_write_not_refused_at_once`.

**Cost:** A write just before a link heals now fails instead of waiting for it.
