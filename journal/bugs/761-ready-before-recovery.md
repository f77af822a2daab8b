# 761. /_ready was 200 before the node had recovered

**Cause.** It asked only for a read point and any index node. A rolling restart that waits for it could stop the second copy of a shard, or a second log node, while the first still recovered.
With a query string or a trailing slash, it also needed a key.

**Fix.** `ReadinessRoute` waits once per process for the node's replicas, log and relay; see [the decision](../containers.md#readiness). It ignores parameters.

**Test.** `GatewayRoleTest.isReadyOnlyAfterItsOwnReplicasAndRolesHaveRecoveredOnce`, `ShardHealthTest`, `HttpSecurityTest`, and `operator_container_restart_stops_service`.
