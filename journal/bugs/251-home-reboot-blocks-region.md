# 251. After a reboot of home, one dead relay stopped a region's reads without end

**Found by** two independent model testers of the fix of [208](208-region-follows-rolled-back-home.md), before its release.

**How it showed.** Home rebooted on current disks, one relay was dead, and a second had restarted without its witness. Reads got 503 for all 75 s of observation.

**Cause.** That fix let relays enter the epoch only with all three or with a read point, and the point needed that epoch. Its author knew the cost, and wrongly took it for an existing limit.

**Fix.** After a possible rollback, relays wait only if one of the running ones has not voted since its disk was empty. Each relay's status says so.

**Tests.** `RestoredHomeTest.twoRelaysWithTheirDisksFollowARebootedHome`; the scripts `readpoint_dead_relay_after_home_power_loss` and `readpoint_home_reboot_blocks_region`.

**Cost.** One component of a relay's status, and the limit in the entry of 208. That limit was a wrong answer, so [297](297-old-relay-disk-vouches-for-rollback.md) reverts this fix.
