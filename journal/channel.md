# The channel: segment log, subscriptions and the relay tree

2027-01-06. **Decision:** a segment log that may have holes, numbered frames that the publisher retains, and a relay tree without
elections. [bulk-pacing.md](bulk-pacing.md) has the current pacing of the live stream.

## The problem
Five regions need the same ordered stream within about one WAN trip. One TCP connection cannot carry 70 Mbit/s on a
lossy 250 ms link, so the stream is striped and arrives out of order even without faults. Any parent may die or pause,
and a test setting reorders 10%, duplicates 10% and drops 1% of the messages on every hop.

## Decisions

**The log may have holes.** The first plan was that a gap empties the relay's log. That breaks I5: a replica may not
yet have pinned its commit at the old read point, and after a power loss it needs the old records to get back there. So
a reset only moves the head, and a cursor stops at the hole. This made corruption the same case: a segment is truncated
at its first bad entry, which leaves a hole, and `HoleRepair` fills any hole that a reachable source can serve.

**Write and sync are one step.** Batches wait in memory until the next tick, and are then appended and synced together.
A segment's index covers only synced bytes, so after a full disk or a failed fsync the step is simply repeated. Readers
never wait for it, because they read the in-memory tail.

**Frames are numbered, and the publisher retains them.** The alternative was to request missing `seq_no` intervals
again and re-read them from the log. Filtered frames would then come back with other boundaries and sizes, and byte
credits would drift. Retained frames are bounded by the credit. The subscriber still checks every interval, so
correctness does not rest on the numbers.

**Loss is detected by time order, as in TCP RACK.** A frame is lost once something sent later has arrived without it.
A timeout would fire whenever the link queues, and add load just then. Heartbeats travel on the live lane and reveal a
lost last frame. Forward error correction would save the extra round trip, but real connections lose nothing in the
middle of a stream, so only the fault test would gain.

**No election.** Every relay polls the status of its peers and of the log nodes every 100 ms, and applies one rule. A
disagreement costs a second WAN copy for a moment. A gap is not part of the subscription protocol: the subscriber sees
from the statuses that nobody has its position, and asks for a start point.

## Measurements
Virtual time (`SharedLinkTest`): 70 Mbit/s, 190 ms toward the region and 60 ms back, lag from commit until a second
relay has synced the tick.

| case | median | maximum |
| --- | --- | --- |
| No faults | 194 ms | 194 ms |
| 10% reordered, 10% duplicated, 1% dropped; fixed 15 ms reorder window | 205 ms | 687 ms |
| The same with the adaptive reorder window | 214 ms | 479 ms |

Each row is one seed and 20 s. The maximum is one or two retransmission round trips, so the difference between the last
two is probably chance. `RelayTreeTest` requires every shard to be current 500 ms after any relay or the leader pauses;
the simulated heartbeat notices a pause at once, so real failover adds the transport's timeout.

## What went wrong
- **A restarted relay ignored home forever.** It received the answer to a query of its previous process, whose echoed
  timestamp came from another clock and seemed newer than every later one. The simulation's random clock origins found
  it. An echo must now lie between the process's start and the present.
- **Every relay pulled a WAN copy when a link healed**, since each still held its peers' "no access" status. The queue
  on a 140 Mbit/s link reached 459 ms. I first blamed the congestion window and changed its sampling, which left the
  number at exactly 459. A relay that has just gained access now waits 300 ms for those that outrank it.
- **The congestion window starved the live stream.** With unpaced bulk traffic beside it, it read the foreign queue as
  its own and shrank: lag reached 4.5 s and was growing. With a floor of 1.25 times the log's rate, it stays at 1.4 s,
  which is the foreign queue.
- **A shard could stall before a hole** (found by reading). If none of its records lay in the last batches before the
  hole, no frame covered them, its position stayed inside the served range, and it resubscribed forever. An empty frame
  now takes it to the hole.
- **Stripes caused spurious retransmissions.** On real processes with a backfill running, the live lane carried 7.3 to
  7.8 Mbit/s for a 6.7 Mbit/s stream. The reorder window now widens when a retransmission proves needless.

## Known limits
- A hole is repaired into the segment before it, which can exceed the usual segment size.
- A segment's age restarts with the process, because no wall clock is trusted. The byte limit is unaffected.
- Corruption in an old segment is found when it is read; nothing scrubs the files.
