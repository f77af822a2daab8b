# 860. The manual's steps after a lost region could lower its watermark

**Found by** [an independent model tester](../final-promise-check.md), in a recorded history on real processes.

**How it showed.** One relay of home died, and the other two 6 s later. They returned with their own disk, an old copy and an empty disk. For 12 s the region answered at watermarks from 1022, after it had answered at 1181.
In a second cluster, which was cut off, a deleted document was visible again.

**Cause.** A point is stored on two of three relays, and both had lost it. A merge of all three registers gives a bound unless two are empty, and an old register looks like one that has missed points.
The fault model excludes two such disks at once. But `recovery.md` and `backup.md` said to start a lost region "with any disks", and the faults that are not survived named only two *old* disks.

**Fix, in the manual only.** It says to delete the `relay` directory of an old copy. One empty relay is survived, and two make the region wait for home.

**Open.** The relays do not detect this case. Without any acknowledgement marker, they could wait for home's position whenever one register is empty. A region that is cut off would then answer nothing after a power loss and one
lost disk, and two old disks would still pass. Asking home for a limited time would protect a connected region in both cases. Neither was modelled or built.

**Test.** `readpoint_old_and_empty_relay_disks` shows the deleted document. With `--control` it follows the manual, and the region answers 503 until it has caught up. Each ran once.

## Two attempts

Both take home's position as the floor if one register is empty and another is incomplete.

- **Without a time limit,** four seeds of `ClusterSimulationTest` failed (36, 486, 644 and 1000000089): a region that is cut off must answer after a power loss with one damaged disk, and that run equals this bug's.
- **With the merge as the floor after 15 s without home,** a connected region keeps its watermark. [The patch](860-ask-home-first.patch) has the code, a Spin model and a test, which pass. It is not applied, because its run of `ClusterSimulationTest` was not completed.

`RelayReplacementTest.decreasesInACutOffRegionIfBothHoldersHaveLostThePoint` is the expected failure for a region that is cut off.
