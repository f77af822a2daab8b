# 883. Without searches, a replica trusted a block for 1 s

**Found by** an independent model tester of storage, on real processes.

**How it showed.** A bit of the `_id` terms changed 150 ms after its verification. The lookup missed the id, and the delete was lost on that replica for good.

**Cause.** Only a search applied `index.block_verification_interval`. Writers, merges and scans relied on a fixed timer of 1 s.

**Fix.** The scheduler checks the interval at the start of every task, and before each further quantum. The timer is gone: at 10 ms it would wake an idle node, and after a pause it could run later than the reads.

**Cost.** A node without searches verifies the blocks that it reads up to a hundred times as often, as one with searches always did. I did not measure that.

**Test.** `CorruptReadTest.taskOfAWriterTrustsNoBlockBeyondTheInterval`. Its first version corrupted only the `Mapped` postings, but ids are in Lucene's own format.
