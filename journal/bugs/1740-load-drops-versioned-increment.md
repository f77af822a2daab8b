# 1740. `load` dropped an increment that a feed had sent with an external version

**Found by** an independent model tester of the operator's tools, on real processes. The fix of [1601](1601-load-drops-increment-before-different-versions.md) had missed it.

**How it showed.** The cut-off old home confirmed `stock -= 1` with version 11, and the new home with version 12. `load` named nothing, and the stock had fallen by one.

**Cause.** The merge trusted each equal number that only versioned writes had changed at home, as if a later version included the row's. That holds for a whole put but not for a script, and home's log has only the result.

**Fix.** It trusts a number only if home's write with the row's own external version has set it (`DocumentHistory.addChange`). Comparing only the last versions would miss two increments before a common write.

**Cost.** If a feed has sent several writes to both homes, `load` names the numbers that the earlier ones have changed.

**Tests.** `DocumentHistoryTest.namesAnEqualIncrementBeforeDifferentExternalVersions` and `namesAnEqualIncrementBeforeACommonVersionedWrite`.
