# 1802. A re-seed could stay below the position of a gateway or an index node

**Found by** a model reader, as a lead. It was shown only in a simulated home, not on real processes.

**How it showed.** An emptied relay reported a served position above home's clock, as after a lost home whose clock was ahead. The re-seed took a lower position, and so would not end that node's conflict.

**Cause.** `ReseedPlanner` exceeded the clock, and the log and the read point of each relay. The positions of gateways and index nodes are in another part of the report. See [203](203-restore-and-reseed-below-clock-jump.md).

**Fix.** The re-seed also exceeds the highest lost position of the term's reports (`Leader.createReseedPlanner`).

**Cost.** None.

**Test.** `RegionEvidenceTest.reseedsAboveAServedPositionThatExceedsTheClock`.
