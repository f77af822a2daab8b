# 139. A bad sector in a file that can be rebuilt ends the node at every start

**Found by** an independent model tester of the fixes to the home log.

**How it showed.** A read error in a segment's index, in `node.topology` or in a relay's register ended the process. A
corrupt file was rebuilt.

**Cause.** Only a checksum mismatch was handled.

**Fix.** **Partly fixed.** The index and the topology are now rebuilt after a read error too. The register is not: a
transient error on two relays would then delete both copies, and the watermark could fall. The error names the file, and
deleting it lets the relay recover.

**Tests.** `SegmentLogTest.rebuildsAnUnreadableIndex`. `raftsync_unreadable_state_file_blocks_start.py` still fails for
the register.

**Cost.** None known.
