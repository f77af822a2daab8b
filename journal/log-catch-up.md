# The catch-up of a log node

2027-01-08. **Decision:** after a rejection the leader probes with one entry at a time, and no request exceeds 512 KiB. A member
with a backlog to apply lets a current one win the election. A starting node keeps only 256 MiB of the log that its store includes.
Up to 32 requests are in flight, and the encoders take the row cache's page faults.

## Problem

On separate machines at 30,000 writes/s, a log node needed 30 s or more to catch up after 17 s away, and writes stopped for 7 s
if the leader failed meanwhile ([fault-campaign.md](fault-campaign.md)). It received 310 to 540 entries/s there, and 2,500 on
one machine, which [failover.md](failover.md) left unexplained.

## The backlog was sent almost four times

Loopback hides it. `LogCatchUpTest` puts a proxy of 25 MB/s before a follower that lacks 75 MB, and counts the bytes. One run of each
version, on a loaded machine, so the bytes are the evidence and the times only a hint:

| version | bytes sent | time | elections | with the leader killed |
| --- | --- | --- | --- | --- |
| d27396d | 283 MB | 28.8 s | 4 | 200 MB, 11.1 s |
| Requests of at most 512 KiB | 278 MB | 15.3 s | 2 | 75 MB, 4.7 s |
| And probing after a rejection | 76 MB | 4.7 s | 0 | 76 MB, 7.2 s |

There were two causes.

- **A loop of rejections.** The first requests to a restarted follower are rejected, because the leader's next index is too high. Ratis
  rewinds at *each* of those replies, so it sends the same entries several times. The follower commits the first copy, and rejects the
  others *because* it has committed them. Each of these rejections rewinds again. With eight requests in flight, the loop lasts as long
  as the backlog. `AppendWindow` awaits the outstanding replies, and opens the pipeline only after one entry has been accepted.
- **Requests of 16 MiB.** Ratis has one limit for the largest entry and for a request, and its sender blocks, heartbeats included, until the
  link takes the next request. At 25 MB/s that is longer than the election timeout.

The first guess was that the request size explained everything; the second row shows that it did not. Acknowledging committed duplicates at the follower
would also end the loop, but changes what an acknowledgement proves. The probe touches no safety rule.

## Where the rest of the time goes

`log-catch-up.py` kills a follower for 20 s at 30,000 writes/s, half of them documents of 900 bytes, and starts it on four cores of its own.
Before these changes, two runs:

| phase | ends after | cause |
| --- | --- | --- |
| The JVM loads its first class | 5.6 s (one run) | `AlwaysPreTouch` of 4 GB, at 22 CPU seconds on this virtual machine |
| The roles have started | 8.2, 9.1 s | 7,000 classes |
| The member may vote | 12.8, 13.1 s | Ratis's classes, and two passes over up to 1 GB of retained log |
| It holds the whole log | 17.9, 20.5 s | From here on it can stand in for a failed member. |
| It has applied the log | 38.0, 40.3 s | 25 CPU seconds of encoding, 18 in the one RocksDB writer, and 19 of JIT compilation |

A follower that holds the log but has not applied it is a good voter and a bad leader, so it now refrains from campaigning for three
election timeouts. With the leader killed at that moment, writes stopped for 0.8 s, as in any failover.

On an idle 32-core EPYC, with eight cores for the follower, and the leader killed as soon as the follower may vote
(`--kill-leader-after resumed`). Alternately before and after, in seconds from the launch of the process:

| | before | after |
| --- | --- | --- |
| It may vote | 4.5, 4.2, 4.2 | 4.0, 4.3, 3.8 |
| It holds the log | 6.6, 6.4, 6.3 | 6.8, 7.0, 6.6 |
| It has applied the log | 11.9, 12.1, 11.3 | 10.7, 11.6, 10.5 |
| No write was saved for | 2.2, 2.2, 2.2 | 2.8, 2.8, 2.8 |

So **on loopback the copy takes 0.6 s longer**, probably because only 4 MiB are in flight. That is the price of the gain on a limited link. More
requests in flight were not tried, and neither version was compared on separate machines.

**The target of being current 5 s after the start is missed.** The outage and the start-up leave about 900,000 writes, and the store's
last flush up to as many again. One writer thread applies about 150,000 a second. Flushing every few seconds would remove the second
part, but multiplies the level-0 files at all times, to shorten a phase in which the node already protects writes. It was not built.

## The writer thread was waiting for page faults

In the ninth campaign, a restarted log node was current 6 to 20 s after it had logged its start, and 47 to 52 s with an empty disk, of which the checkpoint
took 33 to 39 s. The first suspect was the window of 4 MiB. But a profile showed the applying thread waiting for the store's queue for half of its time, and the
store's one writer spending 58% of its own on first touches of the row cache. Each page faulted twice, for a read and then for a write. The scan
that warms the cache also ran whenever the queue was briefly short.

The encoders now touch each bucket in parallel, and the scan waits until no large group has arrived for a second. A follower lacked 900,000 writes, with no further
load. It shared six cores with its two peers, on a machine with a load of 110. Seconds from the line that logs its start; the first two rows ran alternately:

| | may vote | holds the log | is current | CPU seconds of the writer |
| --- | --- | --- | --- | --- |
| Before | 3.2, 3.8, 3.5 | 10.1, 10.7, 9.9 | 16.6, 16.9, 15.8 | 13.4, 13.7, 12.9 |
| Both changes to the row cache | 3.7, 4.0, 3.0 | 11.1, 9.7, 10.8 | 14.1, 11.7, 12.7 | 9.8, 8.2, 8.3 |
| And 32 requests in flight, not 8 | 3.2, 2.7, 3.1 | 9.4, 8.8, 9.6 | 11.9, 11.5, 12.7 | 8.6, 8.0, 9.2 |

Those cores were then saturated: 13 CPU seconds of encoding, 13 of JIT compilation, 8 in the writer, and about 10 in Ratis and gRPC.

On the same six cores, with the gateway and the load, at 10,000 writes/s: the follower was away for 30 s, and the leader was killed as soon as it could vote.
Alternately, writes stopped for 6.7, 5.8 and 6.8 s before these changes, and for 6.2, 4.2 and 5.8 s after; a later run at a load of 130 took 8.9 s. In that run the copy began 0.9 s after the kill
and took 7 s, and the new leader started its term 0.1 s later. So that gap is the copy, and it is bound by CPU here. **The gain of the larger window is not established.**

Not built: verifying the log while Ratis builds its server, for about 0.7 s. A failed verification would then have to release a server that was never started.

### On separate machines
The tenth campaign (`b7354028`) had these changes, and others to the relays. It was shorter than the ninth and ran on other machines, so the two are no controlled comparison.

| at 30,000 writes/s | result |
| --- | --- |
| Three kills or pauses of a healthy leader with a healthy successor | Writes stopped for 0.6, 0.6 and 0.4 s. The maximum lag was 1.0, 0.9 and 1.1 s. |
| Two restarts, after 25 and 22 s away | Current 8.4 and 8.7 s after the line that logs the start, of which 3.2 and 2.2 s passed before the node could vote. That line comes about 5 s after the launch. |
| An empty disk | Current after 14 s |
| A pause of 19 s, under a new leader whose host withheld three of its eight cores | **Current after 35 s.** The follower had seven idle cores, so the leader's sending was the limit. |

A leader does not hand over because it is slow. That would have shortened the last row, and was not built.
