# 1600. `load` dropped a write of the old home that gave a field its earlier value

**Found by** an independent model tester of the merge, on real processes. It is [1400](1400-merge-overwrites-restored-value.md) in the other direction.

**How it showed.** The new home changed a price from 10 to 20. The cut-off old home then confirmed 15, and then 10. `load` kept 20, named nothing, and exited with 0.

**Cause.** A row is only the last state, and the merge took each field with the base's value for unwritten.

**Fix.** Only a single write proves that. If the row's `_version` is two or more above the base's, `load` merges as before, and names each field in which the result differs from the row.

| option | why not |
| --- | --- |
| Name only a row that has the base's source | It misses a row in which another field has changed too, as the first attempt at 1400 did. |
| Export each row's changed fields from the old node's log | Not tried. It would name fewer rows, but it changes the export's format, and still needs this rule for a truncated log or a region's export. |

**Test.** `DocumentHistoryTest.namesAFieldThatTheOldHomeMayHaveChangedBack` and `mergesTheOtherFieldsOfARowWithSeveralWrites`.

**Cost.** `load` names harmless rows too. A listing that the old home has reserved and sold, or sold with an external version that skips a number, is merged beside home's counter, but `load` names the counter and exits with 1.
