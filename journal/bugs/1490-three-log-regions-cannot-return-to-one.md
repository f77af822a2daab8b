# 1490. A healthy log in three regions could not return to one region

**Found by** reading the fix of [945](945-added-log-node-gives-home-half.md), which caused it. No release had it.

**How it showed.** In 2+2+1, a log node added at home became a spare, and the drain of any other region's log node got 400. Release 0.4.0 allowed the change through 3+2+1.

**Cause.** Every path to one region has a step that ends the tolerance of a region's loss, and each such step was refused.

**Fix.** `cluster drain --allow-single-log-region` permits that step. A drain also promotes a spare at home if the log would have too few members, and its own region has no spare.

**Rejected.** Taking a spare at home as that permission. An operator who keeps one for replacements would lose the tolerance with an ordinary drain, which is 945 again.

**Test.** `HomeMoveTest.returnsToOneLogRegionOnlyIfThatIsAllowed`.

**Cost.** The change needs an option that 0.4.0 did not.
