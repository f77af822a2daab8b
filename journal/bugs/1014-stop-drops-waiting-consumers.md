# 1014. A stopping gateway closed the connections of waiting consumers

**Found by** an independent model tester of clients, on real processes.

**How it showed.** A request with `wait=2m` failed after SIGTERM, although a restart must fail no request.

**Cause.** The server waits 15 s for its requests, and nothing ended a longer wait.

**Fix.** The gateway ends every wait before it stops its server, so each consumer gets its cursor. It costs nothing.

A request for health with a `timeout` above 15 s was still closed, as was any other long wait. The server now answers each request that outlasts those 15 s with 503, which for a write says that it may have taken effect. A stop takes up to 1 s longer then.

**Rejected.** Ending every wait when the stop begins. That would fail a `refresh=wait_for` that succeeds a moment later.

**Tests.** `GatewayRoleTest.answersAWaitingRequestForChangesWhenItStops` and `answersAWaitingRequestForHealthWhenItStops`.
