# 956. A region's generation fell when it was removed and added again

**Found by** an independent model tester of a shop's week. A canary region answered from generation 2, and after `remove-region` and `add-region` from generation 1.

**Cause.** A new region joins the generation of one that awaits its cutover, and the catalog does not remember removed regions.

**Fix.** The removal of a region that is ahead of another raises the public numbers of all generations above those in use, as the rollback of one region does. `models/rollback.pml` has the step, and is violated without the rule.

**Rejected.** Raising them when a region is added. That cannot tell a returning region from a new one, so every addition during a canary would pay the cost.

**Cost.** Such a removal ends the index's points in time in all regions.

**Tests.** `CanaryRegionTest.returnsARemovedCanaryRegionAtAHigherGeneration`, and the random test of [967](967-restore-revives-strict.md).
