# 910. A consumer kept a wrong value after the hidden fields changed

**Found by** independent model testers of clients and of writes, on real processes.

**How it showed.** A rebuild hid `discount`, it changed from 5 to 50, and the rebuild was rolled back. The feed answered 200 with `"doc": {}`. An aborted rebuild did the same.

**Cause.** The feed applied the filter of each change's own time, to keep old secrets hidden, but never expired a cursor for that.

**Fix.** The gateway answers 410 in two cases, unless the request has `_source=false`:

- The consumer's documents were read under other hidden fields than the region has now. A cursor has a checksum of them, from cluster version 0.5. For a bare position or an older cursor, the log gives them.
- A batch was written under a restriction that no longer holds.

A newly hidden field therefore expires cursors too: the copy would keep a field that the index no longer shows. A position in the catalog, as the tester proposed, would expire the cursors of all regions at each region's
cutover, and would miss a consumer that moves between a canary and another region.

**Cost.** A consumer lists the index again after each change of the hidden fields. Patterns are compared as text, so an equivalent spelling expires cursors too. Cursors have a second format.

**Tests.** `ChangeFeedIT.expiresPositionsOfOtherHiddenFields` and `expiresPositionsBeforeAFieldWasHiddenTemporarily`.
