# 139. A bad sector in a file that can be rebuilt ends the node at every start

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** A read error in a segment's index, in `node.topology` or in a relay's register ended the process. A
corrupt file was rebuilt.

**Cause.** Only a checksum mismatch was handled.

**Fix.** All three are now rebuilt after a read error too. The register was at first left out, for fear that a transient error on two relays would lower
the watermark. It cannot: two empty registers give no floor, so the relays then ask home (`waitsForHomeWhenTwoRelaysAreWipedAtOnce`).

**Tests.** `SegmentLogTest.rebuildsAnUnreadableIndex`, `RegisterStoreTest`, and `raftsync_unreadable_state_file_blocks_start.py`.

**Cost.** If two relays of a cut-off region cannot read their registers at the same start, the region answers nothing until it reaches home.
