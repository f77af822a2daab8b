# A test of write leases and of the late replica

2027-01-10, by an independent model tester who wrote none of the code. **Result:** an abandoned write could replace a later one in two ways. Both are also in 0.5.0, and neither reproduces after the fix. The read point held.

The code was main with [renewals on demand](lease-renewals.md), the dating of writes under NIO, the late replica and ticks of 20 ms. The fix is the commit "End the lease of a request whose client left before its transmission".
All runs used real processes on four shared cores, without the optimizing compiler, so no latency was judged.

## What was found

The [promise](../docs/writes.md#outcomes) is that once a gateway sees a connection close, the writes on it replace none that are sent later. In these trials the client half-closes its connection, and sends the later write only after the gateway's own FIN. The gateway has then seen the close.

| trial | later writes replaced: 0.5.0 | before the fix | control, before the fix | after the fix |
| --- | --- | --- | --- | --- |
| 1. A bulk of 1,900 items, and then a write through the same gateway | 26 of 30 | 25 of 30 | 0 of 30 if the response is awaited | 0 of 30 |
| 2a. The same through another gateway, while the first has unrelated writes | 4 of 30 | 3 of 30 | 0 of 30 without those writes | 0 of 30 |
| 2b. The leader is paused. Every 25 ms, a write is abandoned 120 ms from home, and its id is deleted at home. | 13 of 240 | 13 of 240 | 0 of 240 without the pause | 0 of 240 |

After the fix, the later write of 1 and 2a was an update instead of an index operation. Trial 1 then also passed with gzip, and with a no-op as the later write. Those variants were not run before the fix.

The causes, as read from the code:

1. A request got its number when it was forwarded. While a worker parsed the bulk, the later write got the lower number, so `WriteTimeline` took it for an earlier request of that gateway.
2. For 250 ms after its arrival, a request on a closed connection was still transmitted, with a lease from the newest clock sample. That sample's position could already cover the later write, so `LeaseRules` saw an unchanged document. In 2b this revived deleted documents, under `allow_recreate: always`.

## The campaign of bug 1010

Each trial abandons an index operation, update, upsert or delete after 2 to 450 ms, alone or in a bulk of up to 150. It then writes the same ids through any gateway, and checks their final state. Three quarters of the trials run beside a counter or another writer of one of their ids. Two regions are 120 ms apart. A short pause lasts 60 to 240 ms, and a long one 0.6 to 3.5 s.

| code | faults of gateways and leaders | abandoned requests | replaced a later write |
| --- | --- | --- | --- |
| Before the fix | 78 short pauses | 860 | 3 |
| Before the fix | 8 long pauses, 4 kills | 1,693 | 7 |
| Before the fix | None; one region | 1,070 | 4 |
| 0.5.0, at the same time | None; one region | 1,028 | 3 |
| Two of six nodes before the fix, the others 0.5.0; leaders of both | 16 pauses, 2 kills | 1,234 | 4 |
| Before the fix; the control keeps the connection open | None | 127 | 49, as allowed |
| After the fix | 19 pauses, 2 kills | 1,229 | 0 |

Only the last row waited for the gateway's FIN, so it is not strictly comparable. Outside the control, every replacing request had been closed within 56 ms. Four were sent about 0.6 s after a leader's failure, as in 2b, and one during a short pause of its gateway, which the manual exempts.
The others fit the two causes, or a delay before the gateway read the request. They were not traced one by one.

About 49,000 awaited requests, before and after the fix, all ended within 4.3 s, and failed only if their own gateway was killed. Eight shared counters were exact in every run.

**A wrong start.** The first 1,682 trials had no violation because they sent an invalid `Host` header, and the gateway refused each one. They are not counted. The control with open connections was added for that reason.

## A timeout at a paused gateway

Small writes, writes of 40 KB and bulks waited 1.6 s at a paused gateway with `timeout=1s`, some through a second pause. None of 1,020 replaced a later write, under NIO or epoll. With `timeout=20s`, all 60 did, as allowed.
Under NIO, a new write with `timeout=2s` gets 429 for about 1 s after a pause of 3 s, because it counts as having waited for the whole pause.

## The read point

One region had three copies of each shard of two indexes: on four index nodes with `tick_interval=20ms`, and on three with the default. One or two nodes were made late by repeated pauses of about 70 ms. One or two others were then killed or paused, also with a relay, without further writes, or after the late node had been paused for up to 1.5 s. Twice, every index node and relay was killed.

| check | result in 17 scenarios, with 200,000 writes and 15,104 searches |
| --- | --- |
| The count, a sum and the top hits are those at the watermark | No wrong answer |
| The watermark never falls, through either gateway | No fall |
| No search fails while a copy can answer | 38 failed, all from the two kills of every node until their recovery |
| Health | Not green later than 0.6 s after a kill or a lasting pause, and red only in those two outages |
| `/_ready` | 503 only in those two outages |

In one scenario, the script resumed its paused node by mistake. It was repeated correctly.

## Not tried

- TLS, revoked keys, pipelined requests, writes by query, round trips above 120 ms, and the peak write rate.
- After the fix: a mixed cluster, and a client that closes its connection without abandoning its write.
- For the read point: a mixed cluster, slow disks, a power loss, a rebuild or a drain. The test did not observe whether the late replica had been passed at the moment of each fault.
