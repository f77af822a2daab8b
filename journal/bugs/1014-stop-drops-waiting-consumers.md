# 1014. A stopping gateway closed the connections of waiting consumers

**Found by** an independent model tester of clients, on real processes.

**How it showed.** A request with `wait=2m` failed after SIGTERM, although a restart must fail no request.

**Cause.** The server waits 15 s for its requests, and nothing ended a longer wait.

**Fix.** The gateway ends every wait before it stops its server, so each consumer gets its cursor. It costs nothing.

**Remainder.** A request for health with `wait_for_status` and a `timeout` above 15 s is still closed.

**Test.** `GatewayRoleTest.answersAWaitingRequestForChangesWhenItStops`.

**Expected failure.** `GatewayRoleTest.answersAWaitingRequestForHealthWhenItStops` shows the remainder.
