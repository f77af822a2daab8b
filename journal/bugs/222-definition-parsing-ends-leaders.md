# 222. One index definition exhausts the heaps of two log nodes

**Found by:** an independent model tester, as a gap in the fixes of 40 and 195.

**How it showed:** After 140,000 fields below 45 objects, or 330,000 settings below a key of 1,010 characters, the leader and then its successor ran out of a heap of 1 GB.

**Cause:** Normalizing the mappings copied the whole subtree at each level, and each setting's name repeated the prefix. The limits were checked afterwards.

**Fix:** The mappings are copied once. Before either step, also on a gateway, the paths of all keys may have 16 Mi characters. A key counts once per dotted part, because
each level makes a copy of its remainder.

A `stemmer_override` rule of 100 kB did the same, also in `_analyze`, because its stem is repeated for each word. Those repetitions have the same limit.

**Tests:** `LayoutsTest.refusesKeysWhoseExpansionIsOutOfProportion` and `refusesAStemThatIsRepeatedOutOfProportion`; the script `stress_definition_parsing_ends_leaders`.

**Cost:** The new limit.
