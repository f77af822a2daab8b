# 1803. After a power loss, a connected region answers nothing until it has caught up (open)

**Found by** the model that closed the connected case of [860](860-old-and-empty-relay-disks.md), whose cost it is. 0.4.0 answered at once.

**How it shows.** Two or three voting relays of a region lose power. While home answers and holds no writes, every read there gets 503 until the region has reached home's position. With a backfill, that takes hours.
The brief says that a region which is behind still answers (BR-06).

**Cause.** The relays cannot tell their disks from old copies, and home's position is the only bound on what they have served.

**Why the fix of 860 stays.** The alternative is a watermark that falls, and deleted listings that return. A wrong answer ranks above a stall. The entry of 860 has the cheaper rules that failed.
An operator who knows that the disks are current can start two relays with `--force-recovery`. That is no fix.

**Test.** `RelayReplacementTest.resumesInAConnectedRegionAfterAPowerLossWithoutAnOverride` is expected to fail. It is the former connected case of `resumesAtTheLastPointAfterAPowerLossWithOneEmptyDisk`.
