# 1464. In a late write hold, `recover` copied a mapping that saved documents did not fit

**Found by** an independent model tester of the operator's tools, on real processes. It is the mistake of [1260](1260-recovery-removes-written-index.md).

**How it showed.** A lost rebuild had mapped `size` as `long`. Before the hold began, a client saved `"size": "XL"`. `recover` exited with 0, and no search found that document.

**Cause.** The copy of a layout validates nothing, because after a restore home has only the rows of the history that had it. The guard of 1260 covered only an index that loses a name, and `load` did not use it for its own index.

**Fix.** In a hold without a backup, neither command gives a written index another layout. Both name it and exit with 1. The operator's `rebuild` then validates every document.

**Test.** `ExportTargetTest.doesNotReplaceTheLayoutOfAnIndexThatClientsWroteBeforeALateHold`.

**Cost.** That rebuild is by hand, even if every document fits.
