# 68. Routed writes hang at a change of leader

**Found by:** independent model testers of clients' histories and of the home log.

**How it showed:** While a region reached home through another, the writes in flight at the leader's death waited 30 s and
failed.

**Cause:** Heartbeats cover only the first hop. A timer changed the presumed leader, but never failed the call, so nothing
was resent.

**Fix:** A routed call that takes 0.7 s is accompanied by commit probes along its route, shared by all calls. If one fails or
is declined, the calls end with an unknown outcome, and their senders resend them.

**Tests:** `RoutingHomeClientTest.abandonsARoutedCallWhoseLeaderHasFailed`; the script
`history_routed_writes_fail_at_leader_change`: none of 551 writes failed, after a kill or a pause.

**Cost:** Probes while routed calls are slow, and a needless resend if one takes over 1.5 s; not measured.

**Rejected or tried in vain:** Failing each routed call after 1.5 s: writes wait longer than that under flow control, and
would all be sent again.
