# 1223. A cursor of a cluster that was created again counted as caught up

**Found by** an independent model tester of clients, on real processes.

**How it showed.** A new cluster had replaced the old one behind the same URL. `changes --no-follow` exited with 0 and applied nothing, until the new watermark passed the cursor.

**Cause.** Above the watermark, an unknown epoch may only mean that the region is behind, so it was not compared.

**Fix.** A cursor of cluster version 0.5 names the first epoch of its history, which every region has. Another one gives 410. A cursor of 0.4.0 gains it with the next response.

**Rejected.** An error for every position above the watermark. A consumer may move to a region that is behind, and `after_seq_no` names no cluster.

**Cost.** Eight more bytes in the cursor's format 2, which no release had.

**Test.** `ChangeCursorTest.expiresAPositionOfAnotherClusterAboveTheWatermark`.
