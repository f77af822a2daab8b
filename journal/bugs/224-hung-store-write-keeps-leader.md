# 224. A leader whose store writes hang kept leading

**Found by** an independent model tester of the core.

**How it showed.** Only the writes under the leader's store directory were blocked. After 52 MB no write was saved for the 57 s observed, and health was green.

**Cause.** The fix of bug 189 timed only lookups. It assumed that a hung write fills the store's queue, but the sequencer stops before that, and barriers keep committing.

**Fix.** Every operation of the store's writer is timed too. After 12 election timeouts a leader hands over, and any node counts as recovering.

**Tests.** `DocumentStoreTest.reportsAWriteThatWaitsForAHungFlush`, `ReplicatedLogTest.handsOverWhileAReadOfItsStateHangs`; the script `logdelay_leader_hangs_in_store_write`.

**Cost.** A slow disk on which RocksDB stalls one write for 4.8 s now causes a handover, and yellow health meanwhile. Not measured.
