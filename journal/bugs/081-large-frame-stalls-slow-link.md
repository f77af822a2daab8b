# 81. A large batch stops a slow link, and a dip costs too much lag

**Found by** an independent model tester of regions (the batch), and by the project's own experiments (the dip).

**How it showed.** 3 MB of writes had not crossed a link of 1 Mbit/s after 105 s. Six seconds at 70 Mbit/s under 82 Mbit/s of
writes gave 7 to 9 s of lag, of which the missing capacity explains 2 s.

**Causes and fixes.** Each mistook a slow link for a failure, and answered it with more traffic.

| cause | fix |
| --- | --- |
| A batch was one message. It could not be paced, and the stream timed out while it was on its way. | Between regions, a frame has at most 32 KiB, and `BatchAssembler` joins the fragments. |
| A heartbeat on another connection overtook a queued frame, which was then sent again. | The reorder window includes the present queueing delay. |
| TCP's recovery silenced a parent for 0.6 s. The next one sent the same records into the same queue, at 128 Mbit/s. | A parent whose messages have arrived 150 ms late stays live through 1.2 s of silence. |
| The pacer kept its floor for 4 s on a link that blocked. | A blocked round has no floor. |
| Statuses took 60 of the link's 125 kB/s. | A source whose status has queued is polled every 0.3 s, and other regions are not polled while a backlog arrives. They now take 22 to 50 kB/s. |
| By reading: idle connections were padded for the *peak* write rate, that is, for the burst that had just filled the link. | They are padded for the sustained rate. No test covers this. |
| By reading: a start point, whose catalog can have megabytes, was requested again every 2 s. | Between regions, its timeout is 2 minutes. No test covers this. |

**Tests.** `SlowLinkTest`, `FrameSenderTest`, and `region_large_frame_stalls_slow_link.py`, whose documents now arrive in 39 s.
The reorder window, the floor and the polling were only measured on real processes.

**Cost.** A congested parent that pauses or is cut off is replaced 0.6 s later. Larger batches are copied once more at each end; not
measured. The subscription and the frame have new components, and a 0.2.0 relay still gets whole batches.

## What remains: the dip
[wan-link.py](../lag-after-faults/wan-link.py), with `14:rate=70 20:rate=200 32:end`, an MTU of 9,000 and two runs at a time on five
cores, has no flow control. Its maximum lag fell from 8.1 and 8.8 s to 2.7, 3.3, 4.6 and 4.8 s. In the two worse runs the lag rose as it does after
a change of parents. A kill and a pause of the leader gave 0.7 and 1.0 s.

`SlowLinkTest.keepsDeliveringThroughADipOnAShortQueue` is expected to fail: it has 2.5 s of lag, of which 1.7 s is explained.
On that simulated link, which has no congestion window, a burst of megabytes into a short queue also still takes several times as long as it
should. That case was not tried on real TCP.

After the second fix of 82, the same dip gave 3.2 and 4.1 s, both without a change of parents. The pacer's round trips reached 2.0 and 1.3 s on a link of 250 ms, and its rate then fell to 43 and 30 Mbit/s.

Neither experiment has flow control, so neither shows a broken promise. `flow_link_dip_on_short_queue.py` runs a dip to three quarters of the write rate on a whole cluster, and gave 1.7 s in one run. Its
emulated link has no congestion window. A whole cluster on real TCP was not tried.

## Tried in vain
- Fragments alone left the dip at 5.8 and 6.0 s.
- A longer gap between frames, of 1.2 or 3 s, gave 6.0 to 6.8 s. Any late status restarted the short timeout.
- Allowing 0.3 or 1.5 s in flight, instead of 0.5 s, made no clear difference.
- 2 s of silence gave 3.2, 3.6 and 4.3 s, but would leave a cut under congestion only 0.5 s of the 3 s.
- Five changes of the pacer left the simulated dip above 2 s. Three seeds each, against 2.5, 2.6 and 3.1 s:

| change | maximum lag |
| --- | --- |
| Growth of at least 4% after a decrease, and a floor that outlasts one blocked round | 2.6, 3.0, 3.0 s |
| Discarding the floor's samples when the link blocks, because the floor raised the rate from 11 to 28 Mbit/s on a link of 15 | 2.7, 2.5, 3.1 s |
| That, with a new floor from the blocked rounds | 2.7, 2.5, 3.1 s |
| The same, from the second blocked round on | 2.7, 2.5, 3.1 s |
| The third, and a round counts as blocked if it has a long queue and delivers under 85% of the log's rate | 2.7, 2.5, 3.1 s |

The last condition alone gave 3.6 and 3.2 s on real TCP.

A lower floor of flow control, which [84](084-slow-region-holds-nobody-back.md#a-lower-floor-and-an-earlier-reaction) tried, cannot change the dip: neither experiment has flow control.
