# 978. One bulk with a new key in 200 indexes stops them for 37 s

**Found by** an independent model tester, on real processes.

**How it showed.** One bulk with a new key in 200 indexes stops them for 37 s.

**Cause,** by reading. `Proposer.recordWrittenPaths` proposes the whole catalog once per index, outside flow control.

**Open.** No fix has been tried yet.

**Test.** `stress_new_path_in_many_indexes_stalls_writes`, which is expected to fail.
