# 329. A relay took its floor from a rolled-back home, and then served the lost history

**Found by** a model fixer, by reading; reproduced in a simulated region.

**How it showed.** A relay with an empty disk and one peer answered while the third, which could hold a later point, was down. The watermark could thereby fall without any relay following home.

**Cause.** The empty log agreed with the rolled-back home, so its commit position became the floor. The relay then copied the lost history from its peer, and passed that floor with other records.

**Fix.** Home's position is a floor only once the relay's log has entered home's epoch.

**Tests.** `HomeFloorTest.takesNoFloorFromAnEpochThatTheLogHasNotEntered`; `FLOOR_BEFORE_EPOCH` in `models/lost_history.pml`.

**Cost.** A relay that catches up across a change of leader, while a peer is down, gets a later floor. Not measured.
