# 134. A hung leader keeps leading if its output is on the same disk

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** With the node's output on the frozen volume, no write was saved for 27 s.

**Cause.** The fix of bug 64 logged its decision before it carried it out.

**Fix.** The monitor and the driver log last. The same tester's next script hung the leader in a read of its store, so
that it appended nothing and looked idle. A leader now appends a barrier after an idle second, which tests its disk.

**Tests.** `logdelay_hung_leader_blocks_in_logging.py` (3.2 s without writes) and
`logdelay_leader_hangs_in_store_read.py` (3.4 s), one run each, and
`ReplicatedLogTest.probesItsDiskWhileNothingIsAppended`. No unit test covers the order of the logging.

**Cost.** One entry a second in an otherwise idle log. A store that hangs while the Raft log on the same disk works is
still not detected.
