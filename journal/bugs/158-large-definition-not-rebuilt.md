# 158. A definition over 2 MB can be created, but not rebuilt

**Found by:** a model tester, as a lead.

**How it showed:** Resharding an index with 3 MB of stop words got 400.

**Cause:** The limit of 4 MiB on all definitions counted both generations.

**Fix:** It counts only the newest generation of each index. The limit of 12 MiB on a whole catalog stays.

**Tests:** `RebuildTest.rebuildsEveryDefinitionThatCanBeCreated`; the script `rebuild_large_definition_refused`.

**Cost:** A catalog record can have 8 MiB during a rebuild, and up to 12 MiB while a region is cut off.
