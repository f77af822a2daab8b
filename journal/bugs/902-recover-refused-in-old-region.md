# 902. `recover` gave a false reason through a gateway of 0.3.0

**Found by** an independent model tester of upgrades, on real processes.

**How it showed.** Through the surviving region it said that home holds no writes, while every write got 429. Through home it said to use the surviving region.

**Cause.** A gateway of 0.3.0 omits `write_hold` from `GET /_replication`.

**Fix.** `recover` first sends a request that only 0.5.0 knows, and otherwise says to upgrade that one gateway. The manual says so too.

**Test.** `RecoverCommandTest`, which fails without that request's check.

**Cost.** `recover` also refuses a gateway of 0.4.0, which cannot pass on the evidence or the catalog.
