# 1571. `export --data-dir` and `load` advised deleting an index that the new home had restored

**Found by** a review of the fix of [898](898-recover-omits-deleted-indexes.md), and confirmed against a stub of the gateway.

**How it showed.** The fenced log node had deleted or purged an index, and an operator had restored it at the new home. The commands said to delete it again.

**Cause.** Every live index that the log node lacked counted as a deletion that home had lost.

**Fix.** If home has restored the index after its recovery, the messages say so, and advise keeping it. `load` still exits with 1: no catalog has the position of a deletion, and the operator may have restored the index only to load its last writes.

**Test.** `LogNodeExportTest.advisesADeletionUnlessHomeHasRestoredTheIndexAfterTheHold`.

**The limit.** A restore during the write hold looks like a copy by `recover`, and gets the earlier advice.
