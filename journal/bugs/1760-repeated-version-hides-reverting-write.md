# 1760. `load` drops an `external_gte` put of the old home that gave a field its earlier value (open)

**Found by** an independent model, by reading. A model tester and the developer each reproduced it on real processes.

**How it shows.** A listing has version 10 and the price 10. The new home changes the price to 20. The cut-off old home then confirms 15, and then 10, both with version 11. `load` keeps 20, names nothing, and exits with 0.

**Cause.** [1600](1600-load-drops-reverting-write.md) takes a `_version` that is one above the base's for a single write. A put that repeats its version does not raise `_version`, so any number of them fit in. With version 10 twice, the row even equals the base.

**Partial fix.** A row that differs from the base under the base's `_version` has had such puts, so `load` names each field that only home has changed.

**Open** for a row at the next `_version`, and for one that equals the base. Such a row is the same as that of a single put, or of none.

| option | why not |
| --- | --- |
| Name each field that only home has changed whenever the base or the row has `last_write` | Every merge of a versioned sale beside a counter would exit with 1, and it misses the row that equals the base. |
| Export the position of each row's last two writes | It is exact, and left to try. The export reads only the log node's store, which lacks the earlier one, so it must read that node's channel log too. |

**Tests.** `DocumentHistoryTest.namesAFieldThatPutsWithTheVersionOfTheBaseMayHaveChangedBack`. `namesAFieldThatARepeatedVersionMayHaveChangedBack` and `operator_load_drops_repeated_version` are expected to fail.
