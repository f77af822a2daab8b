# 1561. A gateway's restart erased a loss that it had reported

**Found by** an independent model tester of regions, who attacked the gateway witness of [297](297-old-relay-disk-vouches-for-rollback.md).

**How it showed.** After a restore on empty machines, a gateway reported a lost delete, and answered 503. The operator restarted it. `recover` then exited with 0, and the region showed the deleted document.

**Cause.** The relays replaced the gateway's position with the empty one of its new process.

**Fix.** A relay keeps each gateway's highest position (`ServedHistoryGuard.raisePosition`). The conflict ends with a re-seed, or once the gateway is drained and stopped.

**Cost.** A cluster that is emptied on purpose beside a running gateway needs a re-seed. A restart of that gateway alone no longer replaces it.

**Tests.** `ServedHistoryTest.keepsTheConflictOfAGatewayThatRestarts`; `models/gateway_witness.pml`; `readpoint_gateway_witness_is_lost --restart`.

**What remains** is listed in 297: the relays keep the position only in memory.
