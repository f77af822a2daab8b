# 1512. A second write hold began after `recover` had ended the first

**Found by** a model fixer, on real processes, while adding the gateway as a witness ([297](297-old-relay-disk-vouches-for-rollback.md)). By reading, an index node beside emptied relays could cause it before.

**How it showed.** `recover` exited with 0, and every region was re-seeded. Home then held writes again, and the regions answered 503.

**Cause.** `LostWriteDetector` took the end of a reporting relay's log for the lost position. An emptied relay's log follows home, and only a position that its region has served is lost. Such a relay's report, sent as the hold ended, looked like a later loss.

**Fix.** A hold also needs a reported position that home's history lacks, above the last known loss and re-seed. `models/late_hold.pml` already had that rule.

**Cost.** None known.

**Tests.** `LostWriteDetectorTest.beginsOneHoldForALostPositionThatARegionHasServed`; `readpoint_gateway_follows_restored_history --exported` and `--control`.
