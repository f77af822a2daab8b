# Renewing a write's lease on demand

2027-01-10. **Decision:** the leader demands a renewal as soon as a write waits for one. At 30,000 writes/s the median acknowledgement takes 14 ms instead of 68, and the p99 43 instead of 162.
The rules of [bug 1010](bugs/1010-abandoned-bulk-revives-deleted.md) are unchanged. A distant writer of the same hot ids still delays home's writers; see [What remains](#what-remains).

## The problem

A write that another has overtaken may replace it only after its gateway has confirmed, later than that other write's arrival, that the client is still connected. Gateways confirmed every 50 ms.
A bulk that was overtaken twice reserved its documents for another such period, and other bulks queued behind it. At 5,000 writes/s this [showed at p90](cost-of-fixes.md). At 30,000 it set the median.

## Options

| option | result |
| --- | --- |
| Renew every 2 ms near the leader | In a simulation, 10 and 25 ms at p50 and p99. It sends 500 messages a second from every gateway with a pending write, contended or not, and would have to poll every socket as often. Not built. |
| Renew quickly for a second after a conflict | The first conflict in a while still waits 50 to 100 ms, which sets the p99 at low rates. Not built. |
| **The leader demands a renewal** | No message without a conflict, and only the waiting request's socket is polled. |

The leader has no route to a gateway, so a gateway with pending writes keeps two long polls there (`RenewalDemands`, `LeaseIssuer`). The response names the waiting requests and has the leader's time. The renewal is the next poll.
Periodic renewals remain: they extend the deadlines, and cover a lost demand and a leader of 0.5.0, which answers a poll at once. A poll that ends without a demand is replaced only in the next round, so that leader causes no busy loop.

A demand can reach the gateway before its I/O thread has read the close of the connection. So the gateway first lets that thread poll its sockets, which takes 1 ms. Without that, `write_resend.pml` finds the lost write (`NO_SOCKET_POLL`).

**A wrong first plan** was a request type of its own for the poll. A node of 0.5.0 rejects an unknown type as undelivered, and the client then takes the leader for lost and tries the next node. The poll is a flag of the renewal instead.

## Measurement

An idle machine with 32 cores. Two regions, 250 ms apart; 1 million listings in 3 shards, with one copy at home and three on four nodes in the other region; two gateways at home; 30,000 writes/s and 2,000 standard searches/s; 30 s of warm-up and 20 s measured. The versions alternated. No request failed, and no check.

| ms | 0.5.0 | on demand |
| --- | --- | --- |
| Acknowledgement p50 | 67.6, 66.1, 73.2 | 13.6, 14.5, 14.6 |
| Acknowledgement p99 | 158.7, 161.8, 174.1 | 39.9, 43.0, 47.4 |
| Remote lag p50 | 232.5, 232.5, 239.6 | 193.5, 195.6, 195.6 |
| Remote lag p99.9 | 385.0, 372.7, 438.3 | 266.2, 261.1, 297.0 |
| Cores of all nodes | 15.5, 15.7, 15.8 | 15.1, 15.7, 15.7 |

The second column also has the first version of `NodeResources`. 0.4.0 was not run here. On another machine it had 12 to 13 ms and 27 to 29 ms, so the median is back, and the p99 may not quite be.

**The first attempt measured nothing.** With two copies in both regions, 5,000 marketplace searches/s and 20 s of warm-up, the machine was saturated, and both versions refused requests. The medians were 81, 297 and 100 ms against 172, 30 and 25.

`WriteLatencyTest` runs the real senders and sequencer on simulated time, with three gateways and 600 bulks of 50 unversioned updates a second:

| share of the updates on 100 ids | p50, p99 in ms at a round trip of 0.5 ms | at 3.5 ms |
| --- | --- | --- |
| None | 6, 14 | 9, 17 |
| 10% | 6, 17 | 11, 26 |
| 50% | 7, 20 | 20, 38 |

## A follower with a slow disk

While a follower lags, an acknowledgement waits until the other follower knows of a tick after the write, so that it stays visible if the leader dies. That wait was a whole tick interval. The write now requests the tick, which comes within 10 ms.
`DelayedFailoverTest` bounds the mean at 20 ms. It was not timed on real processes.

## What remains

With a writer 250 ms away that updates the same 100 ids without versions, home's bulks still wait for its reservations. In `WriteLatencyTest`, with 10 such bulks a second, home's take 210 and 348 ms at p50 and p99, and the distant ones 820 and 1,158. If the distant writer has other ids, they take 6 and 15, and 256 and 267.

**No renewal scheme removes that.** A confirmation is a round trip old when it arrives. If the document changes more often, some write X always arrived after it, and the leader cannot tell whether X came from the client of the distant write W after it gave up.
So either X waits, or W never runs (`NO_RESERVATION` in the model), or W is not ordered after X. Each way to do the last changes what clients see:

| design | what a client would notice |
| --- | --- |
| W gets a `noop` if a write that was sent later replaces all that W sets (Thomas's write rule) | It is linearizable. But W's `_seq_no` is then that of another client's content, so a following `if_seq_no` overwrites X unnoticed, and a 200 has no entry in the change feed. |
| W gets 409 in that case | Sinks that send no versions do not expect it, and fail. |
| W is logged directly before the next write that replaces it, in the same entry | No read differs. The change feed shows an abandoned write after a later one. A bulk waits for each hot document in turn, by estimate 1.5 s for 25 of them. |
| Distant requests share one reservation a second | Home's median recovers, but not its p99, and distant writes take over a second. |
| A write overtakes only those that set the same fields | It helps an update beside a counter, not two writers of a price. `WriteTimeline` would need a history per document. |

None is built. The first two could be an index setting. A write with an external version needs no renewal, and is the remedy today.
