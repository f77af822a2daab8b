# 1840. A region that received home's log over a congested link counted home as unreachable

**Found by** an independent model tester of the fix of [860](860-old-and-empty-relay-disks.md), on real processes.

**How it showed.** Two relays returned with old disks, and caught up over 500 kbit/s. 15 s after their start, a deleted document was visible again, although records arrived without a break. It showed in one run; a second one, on intact disks, took the merge as early.

**Cause.** Only a reply to a `CommitProbe` restarted the timeout of `UnprovenMerge`. The catch-up filled the link's queue, and the round trips of 2.1 to 3.7 s reached the probe's timeout of 3 s. The probes log nothing, so their failure is inferred.

**Fix.** Each increase of the relay's log end restarts the timeout too, except during a write hold, with another history, or with `--force-recovery`.
The received WAN bytes would be a finer signal, but only one relay counts them, and the other two are a majority. So a link that delivers neither a reply nor a whole batch for 15 s still counts as cut, which is the remainder of 860.

**Cost.** After a power loss, a cut-off relay counts its 15 s from the last record that it copies from a peer or another region. A region whose log grows while no probe succeeds answers 503 until one does, or until the log stops.

**Tests.** `RelayReplacementTest.waitsForTheCatchUpWhileRecordsArriveAndEveryProbeFails` and `resumesAfterAPowerLossOnceTheLogOfACutOffRegionStopsGrowing` fail without the fix.

On real processes, all three relays restarted on intact disks without markers, 2,000 documents behind at 500 kbit/s, in one run per build. Without the fix, the region answered before its catch-up.
With it, the region showed no old document for 40 s and then the delete, and one relay logged home's position only after 48 s.
The tester's script with old disks failed its setup twice on overloaded cores: about 40 s passed between the kill of a relay and its restart in the cut-off region, which exceeds the 30 s of a marker.
