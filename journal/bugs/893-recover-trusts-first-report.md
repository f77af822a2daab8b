# 893. `recover` ended the hold on a region's first report

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The only region with the later writes reconnected while `recover` waited. `recover` exited with 0 without an export, and an increment then kept a sold listing on sale.

**Cause.** A relay reports before its first probe of the new home is answered, without a mismatch and with the lag of the old home. `recover` took that for a follower, and home released the hold unchecked.

**Fix.** [The hold ends only on evidence](../write-hold.md#the-end-of-the-hold), which home checks in the record that ends it. A report carries the positions that the relay holds, with their epochs. One that home's history lacks makes its region unknown until the relay has confirmed the mismatch.

**Test.** `RegionEvidenceTest.distrustsAReportThatPrecedesTheComparisonOfTheHistories`; `models/write_hold.pml` with `TRUST_FIRST_REPORT`.

**Cost.** A few positions in each report. No hold ends in the first seconds of a term. `recover` needs a gateway and log nodes of 0.5.0.

**What remains.** `GET /_replication` can still show such a region as `live` for one round trip. No decision reads that state.
