# 936. Scripts of 32 statements on a large document stopped all writes

**Found by** an independent model tester of crashes and stalls, on real processes.

**How it showed.** Ten such scripts on a document of 0.9 MB delayed the writes to another index by 8 to 10 s. With a dotted key beside a large array, one sufficed.

**Cause.** Each statement merges the whole source, on a worker of the sequencer or on its event loop. Only analysis had a budget there.

**Fix.** A script that would merge over 256 KB after its first pass is deferred like an expensive analysis. `SourceChecks` records its result for that exact source, so a write in between makes it run again ([1000](1000-counter-starves-deferred-update.md)).
That passed the script, but 2,000 scripts just below the limit, on a document of 8 KB, still stopped other writes for 10 s. So the merged bytes of a script now also determine the length of its request's turn and slices, which left 1.3 s.

**Rejected.** Applying all statements to one parsed tree. It would restate the rules for dotted keys and points, which is how [877](877-merge-ignores-nested-mapping.md) arose.

**Cost.** Such a script is as slow as before, and waits for the threads of deferred checks. If it takes longer than `write.queue_timeout`, it gets 429, unsaved. On a busy machine, the reproduction's own bulks took 11 and 24 s, and had failed items. Increments that need no source are not affected.

**Tests.** `ExpensiveWriteTest.savesOtherWritesDuringALongScriptOnALargeDocument` and `savesOtherWritesBetweenExpensiveUpdatesWithSmallRecords`.
