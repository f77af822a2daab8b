# 237. On a slow route home, a gateway forgot the leader every second

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** Through another region, with a round trip just over 2 s, four of five writes with a timeout of 3 s got 503.

**Cause.** An idle gateway asks for the leader's clock each second, with a timeout of 2 s. Any timeout made it presume the next log node, so a write took two round trips.
The clock sample also aged without limit, and a deadline loses 1% of that age.

**Fix.** When a routed call runs out of time, a probe with its own adaptive timeout decides whether to try another node. A write does not use a sample older than 30 s.

**Tests.** `RoutingHomeClientTest.keepsARoutedLeaderAfterAShortTimeoutOnlyIfItStillAnswers`, `WriteResendTest.savesAWriteAfterIdleMinutesInWhichEveryRefreshTimedOut`;
the script `history_slow_route_loses_leader`.

**Cost.** On such a route, the first write after 30 idle seconds takes two round trips.

**Considered in vain.** Ignoring timeouts would keep clients with short ones on a paused leader for ever. A longer timeout of the refresh would admit late samples, each of which shortens
deadlines by its whole delay.
