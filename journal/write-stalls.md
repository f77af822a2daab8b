# The leader's stalls after compactions

2027-01-08. **Decision:** RocksDB frees obsolete table files at 128 MiB/s, in steps of 4 MiB.

## Problem
With 20 million listings at 30,000 writes/s on separate machines, acknowledgements sometimes took 200 to 470 ms. That set the p99.9 of the lag.

## Evidence
These are the seconds of one run in which a write took over 200 ms while the generator was on time:

```
29 31 32 | 180 182 183 185 187 188 | 327 329 330 332 334 | 476 478 479 481 483 485 | 632 634 635 637 639 641 | 780 782 783 785 787 789 791 792
```

| candidate | verdict |
| --- | --- |
| A collection | The longest safepoint of a log node took 52 ms. |
| A Raft segment's roll or purge | Those happen about every second. |
| A flush | By estimate, one happens every 25 s. |
| The end of a compaction | Fits. Six flushes start a compaction of level 0, every 151 s. Its output overfills level 1 by about six files, which then move down one by one. An [earlier stall](twenty-million.md) began as a compaction ended, with a rise in I/O wait. |

A compaction ends by deleting hundreds of megabytes at once. `write-stalls.py` syncs 50 KB every 5 ms while it deletes 384 MiB, on ext4 with `discard`. The
longest sync on an idle machine took 9, 10 and 12 ms, against 2, 2 and 2 with paced steps and 1 without a deletion.

**So the probe shows the mechanism, but a thirtieth of the stall.** An earlier probe with such a result led us to change nothing. The period is the stronger
evidence, and the cluster's hosts were busy. No run at 20 million listings has tested the change.

## Cost
Obsolete files stay for up to about 20 s longer. When they exceed half of the store, RocksDB deletes further ones at once.
