# 3. `_refresh` misses a write that has timed out

**Found by:** an independent model tester of log faults.

**How it showed:** A write got 503 at a paused leader. After a later `_refresh` the document was absent, and 300 ms later
present.

**Cause:** The refresh returned the last position that was appended to Raft, which omits the open batch and those being
compressed.

**Fix:** It returns the last position that was sequenced. A relay's probe keeps the appended one, because it bounds only
confirmed writes.

**Tests:** `WriteResendTest.refreshCoversAWriteThatIsSequencedAndNotYetAppended`; the script
`logfaults_refresh_misses_timed_out_write` (40 revealed, 20 not saved, none missed).

**Cost:** A refresh may wait for one more batch; not measured.
