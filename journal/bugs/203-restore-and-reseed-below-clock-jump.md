# 203. After a jump to the wall clock, a restore and a re-seed stayed below the lost positions

**Found by** an independent model tester of the core.

**How it showed.** The log nodes restarted under writes after a backup, so positions jumped to 1.8e15. After the restore of that backup, `_seq_no` fell to 1e12. A re-seed stayed below
the position that an index node had served, so the region answered 503. A region also ignored the restored log nodes again, as in [97](097-restore-after-node-replacement.md).

**Cause.** The fix of [26](026-export-tombstones-and-late-load.md). Both steps assumed that 10^12 exceeds whatever a lost history has added.

**Fix.** The first leader after a restore continues at the clock with the record that opens its epoch, and so does a re-seed.

**Tests.** `LostHistoryGuardTest.continuesAtTheClockInTheFirstTermAfterARestore`, `ReseedPlannerTest`; the scripts `core_restore_lowers_seq_no`, `operator_move_home_lowers_watermark` and `core_reseed_below_served_position`.

**Cost.** That of the last fix of 26, which is the same change.
