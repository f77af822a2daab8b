# When a copy takes over a rebuild's shard

2027-01-08. **Decision:** a backfill that stops for a peer does not raise the position that the peer must have reached. A copy of a generation
that does not serve waits for an unavailable peer for as long as it has been copying, up to 90 s.

## The problem
In a fault run on separate machines (two copies, 10 to 12 shards from home, 30,000 writes/s, 50 s of retention), a rebuild stood at 95 to 100%
in all five regions after six minutes. One region had built all twelve shards after 100 s.

| evidence in the logs | cause | change |
| --- | --- | --- |
| Replicas stopped their backfills and started them again 10 s later, one of them eight times. | One field was both the position from which a backfill resumes and the minimum for a copy source. A backfill stopped once a lagging peer had passed it, and stopping raised it past that peer. After the 10 s timeout for the peer's replay, the backfill started again, with a rescan. The released version has the same rule. | Only opening the replica and a gap set the minimum for a source. |
| A partition of 10 s made the copies of finished shards start backfills from zero. | A prefetch was cancelled, and its files deleted, as soon as its peer was unresponsive. Since [copies prefetch until every shard is built](cpu-scheduler.md), that also applied to finished shards. | The prefetch waits for its peer. |
| A copy that lacked 32 of 200 files lacked all 222 after that partition. | A failed request for the exact commit's description aborted the copy, although a failed chunk did not. | Both are retried, unless the generation serves. |

`RecoveryTest` reproduces the first two, and failed on them before the changes. The third has no test of its own. The first guess, two
backfills that yield to each other, was wrong: the peers were exact.

## Options
- A fixed timeout would delay the takeover of a small shard, which a new backfill builds in a second. With the age of the copy as the timeout,
  waiting for a peer that never returns costs at most as much time as the copy had already taken.
- Letting copies follow the stream once their own shard is built gives it a second usable replica sooner, but that filled the disks before.

Neither was measured.

## What remains
The fault run was not repeated. Its builders were more than 10 s behind the stream for minutes after their backfills, probably for lack of CPU,
and a cutover needs every live replica within 2 s. The redundant backfills were part of that load; their share is unknown.
A replica that opens empty beside a peer that lags by over 10 s still runs a backfill until the peer has reached the position at which it opened.
