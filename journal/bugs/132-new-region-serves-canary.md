# 132. A new region serves an unreleased layout

**Found by:** an independent model tester of the operator's procedures.

**How it showed:** A region that was added while home was the only canary served the new generation.

**Cause:** It copied home's generation, and never home's release.

**Fix:** It copies both from a region that waits for its release, or from home if none does.

**Tests:** `MembershipTest.releasesANewRegionOnlyIfEveryOtherIsReleased`; the script `operator_new_region_serves_canary`.

**Cost:** None.
