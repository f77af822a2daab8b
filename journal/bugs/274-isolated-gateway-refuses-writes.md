# 274. Just after its own isolation, a green gateway refuses writes

**Found by** an independent model tester of the core, who tried to break the fix of [258](258-green-gateway-refuses-writes.md).

**How it showed.** A node with only the gateway role was cut off from all nodes for 7 s. Once it was green again, 6 of 16 writes got 503 within 9 ms.

**Cause.** That fix restarts the timeout for a route home when the observed lag falls. An isolated gateway observes no lag, and its region was never behind.

**Fix.** Over 3 s without an observation count like a lag of over 3 s.

**Tests.** `ReadAvailabilityTest.holdsARequestToHomeForAGatewayThatReconnectsAfterItsRelays`; `partition_isolated_gateway_refuses_writes.py`.

**Cost.** If the gateway then reaches its relays but not home, its writes wait 3 s once more before they fail.
