# 953. Restoring an index beside a hung disk stalls every index for 10 s

**Found by** an independent model tester, on real processes.

**How it showed.** Restoring an index beside a hung disk stalls every index for 10 s.

**Open.** No fix has been tried yet.

**Test.** `readpoint_restore_beside_hung_disk_stalls_region`, which is expected to fail.
