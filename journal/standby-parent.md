# Leaving a slow parent

2027-01-09. **Decision:** a source's peers judge whether it is slow, and say so in the statuses that subscribers already poll. There is no standby subscription, and a relay does not
try another log node on its own evidence.

## The problem
On separate machines, the WAN stage took 1.0 to 1.6 s after a leader's pause or death, although writes resumed in 0.7 s. The simulation gave both figures: 0.9 s from the status timeout
of 0.6 s and a round trip, and 1.6 s if any frame of the last 3 s had been 150 ms late, which doubles that timeout.

Slow nodes were worse. A subscriber kept any source that was ahead of it, because a relay cannot tell a slow log node from a full link, on which a change of parents does harm
([lag-after-faults.md](lag-after-faults.md)). And the peers of a slow WAN relay counted as behind it, so they could not take over. Lag grew without bound ([303](bugs/303-slow-source-keeps-its-subscribers.md)).

## Design
- **Peer reports** (`PeerMonitor`). A source's peers do not share its WAN link. Each reports a peer that is two polls later than another, or lacks what the reporter had 0.4 s ago.
  Only a majority counts, except [beside a dead node](bugs/303-slow-source-keeps-its-subscribers.md#beside-a-dead-node), and if all are reported, none is. A report lasts 2 s. Beyond that, a busy stream keeps its log node, and the WAN copy stays where it is.
- **Stream checks**, inside a region only. A relay reports a parent whose stream has slowed down and is 0.8 s behind (`SlowPeerDetector`). An index node avoids a relay whose frame
  is 0.8 s late. Each suspects one source per 30 s (`SuspectedSource`), because it may be the slow one itself.
- **Self-reports** (`SendRateMonitor`). While a relay's acknowledgements lag by 0.4 s beyond the round trip, its log node sends 0.2 s of the log's rate to a log node or relay of its own region.
  After two timeouts of 0.2 s, with different receivers if it has two, it reports itself for 30 s, which needs no majority. A full link does not delay these probes.

A standby subscription was planned and not built. The connections to every log node are already open and primed, and with peer reports the new subscription reaches home before an election ends.

The choice of a parent affects no safety property, so no model changed. A status has one more component, which 0.3.0 ignores. Relays report only from cluster version 0.4 on,
since a relay of 0.3.0 would keep its WAN copy beside its successor's.

## Measurements
`SlowNodeTest`, in virtual time: 24 Mbit/s, 250 ms, a slowdown of 15 s. The maximum lag from commit until two relays and a shard have the tick, in seconds, for three seeds. It is 0.13 without a fault, and with a disk that takes 2 s.
The first column has both rules switched off.

| fault | neither | peer reports alone | and stream checks |
| --- | --- | --- | --- |
| Log node paused | 0.88, 0.94, 0.90 | 0.63, 0.69, 0.65 | The same |
| The same after one late frame | 1.58, 1.54, 1.55 | 0.63, 0.69, 0.65 | The same |
| Log node waits up to 0.6 s for a CPU | 14.2, 13.9, 14.2 | 0.63, 0.69, 0.65 | The same |
| Log node with 0.5 s of network delay | 11.3, 11.2, 11.2 | 0.63, 0.66, 0.65 | The same |
| Log node that sends 12 Mbit/s | 8.6, 8.6, 8.6 | 8.6, 8.6, 8.6 | 1.19 with self-reports, one seed; 1.44 at 2 Mbit/s, and 0.90 at 20 |
| WAN relay waits for a CPU | 0.67, 0.69, 0.80 | 0.63, 0.46, 0.48 | The same |
| WAN relay with the delay | 11.3, 0.66, 0.63 | 0.63, 0.63, 0.64 | The same |
| WAN relay that sends 12 Mbit/s | 11.4, 11.3, 11.4 | 11.4, 11.3, 11.4 | 1.31, 1.34, 1.29 |
| WAN relay with 2 Mbit/s each way | 14.9, 14.7, 14.9 | 14.9, 14.7, 14.9 | 1.57, 1.34, 2.00 |
| A shard's relay that sends 12 Mbit/s | 6.8, 6.7, 7.1 | 6.8, 6.7, 7.1 | 0.95, 0.94, 0.95 |

[wan-link.py](lag-after-faults/wan-link.py) runs the real channel on the kernel's BBR, at 82 of 200 Mbit/s, here with `FAULT_RATIO=0 BACKFILL_REQUESTS=0`. With 1% loss for a second and then a pause of the leader
(`15:loss=1 16:loss=0 17:pause 21:end`), the maximum lag from second 16 on was **1.73, 1.71 and 1.76 s before, and 0.89, 0.88 and 1.00 s after**.
That includes 0.7 s without commits. Both builds ran at the same time on five busy cores, and the new one still had the trial below.

## What failed
- **Trying another log node when the WAN stream slows down** ([patch](standby-parent-trial.patch)). With the leader's sending limited to 40 Mbit/s, lag peaked at 1.5 and 1.4 s, against 7.8 and 6.2 s and growing. In a third pair, the leader was not the parent.
  But a burst of losses looks the same. With the link at 70 Mbit/s for 6 s, lag reached 3.3 s instead of 2.4. Closing the old stream at once, as the patch does, gave 2.3, 2.7 and 4.1 s against 2.6, 2.3 and 2.3.
  That trades one broken promise for another, so self-reports replaced it. They leave every lag of `SlowLinkTest` within its limit ([304](bugs/304-log-node-that-sends-slowly.md)).
- **Reporting a peer for being behind any other.** The two children of a slow WAN relay reported each other, and nobody took over.
- **A report of 10 s after a repeat.** Three pauses in a row left all three relays reported, and each pulled a WAN copy. It also delayed the return to a recovered leader.

## Leads
- **Padding delays the live stream.** Every run had 0.8 to 2.1 s of lag 3 to 5 s after the write rate had reached its peak, with no fault, on the earlier build too. The first guess was BBR's probe of the round trip.
  Without `primeLiveLane`, those seconds had 0.24 and 0.21 s in two runs: probably the log node's padding for the other two relays overflows the queue of its own stream. Those runs had 0.43 and 0.57 s a few seconds later, which is unexplained.
- **A pause of the WAN relay** cost 0.80 s in one run on the earlier build: 0.56 s for detection and a round trip, and the rest while the new connections gained speed. Nothing here changes that.
