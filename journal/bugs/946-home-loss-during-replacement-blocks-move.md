# 946. After the loss of home during a replacement, `move-home` does not end

**Found by** an independent model tester, on real processes.

**How it showed.** After the loss of home during a replacement, `move-home` does not end.

**Cause,** by reading. `LeaderConnectivity.Outages.permitsSuccession` compares the listed log nodes with the members.

**Open.** No fix has been tried yet.

**Test.** `homelog_home_loss_during_replacement_blocks_move`, which is expected to fail.
