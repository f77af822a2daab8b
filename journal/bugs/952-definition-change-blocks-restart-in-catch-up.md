# 952. After a restart in a catch-up, an index whose definition changed gets 503 until it ends

**Found by** an independent model tester, on real processes.

**How it showed.** After a restart in a catch-up, an index whose definition changed gets 503 until it ends.

**Open.** No fix has been tried yet.

**Test.** `readpoint_definition_change_blocks_restart_in_catch_up`, which is expected to fail.
