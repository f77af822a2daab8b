# 299: After lost log disks, a write before `load` revives a deleted document

**How it showed.** By reading the fix of [287](287-write-before-load-revives-deleted-document.md): only `restore` began a write hold. `LostWriteDetectorTest` shows a rolled-back home that saves a write although a region reports later ones.

**Cause.** Home cannot know by itself that its disks were emptied or rolled back. Only a region can tell it.

**Options.** An option of `bootstrap` and `--force-recovery` would miss the rollback that nobody noticed. Refusing writes while any relay reports a mismatch would let one stale relay stop a running cluster.

**Fix.** Until a leader that may have lost history accepts its first write, a report of another history begins the hold. After a possible rollback, that write waits for the reachable regions. `Catalog.knownLossSeqNo`
gives each loss one hold, so `resume-writes` is final.

**Cost.** After a reboot of most log nodes, writes wait for one report from each region, for at most 5 s of the term. Not measured.

**Limit.** If only a region that is cut off has the lost writes, there is no hold. Home cannot tell that from a power loss beside an ordinary cut, after which writes must resume. No Spin model covers the hold.

**The simulation** was not run before the fix landed, and seed 943 then stalled: the report with which it requests a re-seed began a hold, which its operator never ended. It now does.
