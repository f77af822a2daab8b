# 1703. Updates with many long paths, in an index that hides fields, stalled the writes of every index

**Found by** an independent model tester of the fix of [1553](1553-restricted-update-stalls-writes.md), on real processes. Release 0.4.0 does not have it.

**How it showed.** A bulk of 200 updates, each with 1,000 members under a key of 400 characters, delayed another index's writes by 12 to 15 s. A null beside a long stored key with 7,000 hidden members did so by 6 to 8 s.

**Cause.** Only the check of a `write` key was deferred. The checks for a `noop`, an attribute update and a cleared path still matched every path against every pattern, on the threads of the sequencer. And each match compiled its pattern again.

**Fix.** A schema compiles its patterns once. A patch whose distinct paths exceed four characters per byte, plus 1,024, counts as having a hidden path, as one with over 1,024 paths did. The matching of stored paths is cached for one merge, which is deferred once they have 16,384 characters.

With three nodes on four shared cores and without the optimizing compiler, the longest write in the tester's script took 10.5 s before, 6.8 s with only the bounds, and 3.2 s with the compiled patterns too; one run each, against a limit of 5 s.
The second input was not repeated on real processes.

**Cost.** In such an index, such a patch is never a `noop` or an attribute update, and its null keeps an unmapped longer key instead of getting 400 ([288](288-update-keeps-other-spelling.md#unmapped-paths)).

**Tests.** `ScriptedUpdateTest.omitsTheMatchingOfPathsThatFarExceedTheirRequest` and `defersTheMatchingOfManyStoredPaths`.

**A test of the fix,** by an independent model tester, was inconclusive. The script failed once, with 11.4 s against 5, at a load average near 280. Three repeats of its workload took 1.3 to 3.6 s.
