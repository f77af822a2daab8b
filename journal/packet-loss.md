# Parity against packet loss

2027-01-09. **Decision:** while a WAN link loses packets, its stream is sent as Reed-Solomon blocks over 64 TCP connections. Duplicates cost more bandwidth and gain less.

## The problem and its roofline
On separate machines, 1% loss tripled the median lag. At 30,000 writes/s of 154 bytes, the stream has 3,200 packets and 32 losses a second. Each loss blocks its connection for about 280 ms, so an ordered stream
always waits for one. A retransmission is lost every 3 s, which makes 560 ms the tail. Four connections are each blocked 89% of the time, so no redundancy on them helps much.

Datagrams with about 10% parity would add almost no delay, but need their own encryption, congestion control and firewall rules. On TCP, parity must cover the share of connections that are blocked: about a fifth of 64.

## Options
[packet-loss-model.py](packet-loss-model.py) gives the added delay in ms.

| scheme | connections | bytes | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| None | Any | 1 | 268 | 535 | 560 |
| One duplicate | 4 | 2 | 242 | 280 | 448 |
| One duplicate | 64 | 2 | 205 | 280 | 280 |
| Two duplicates | 64 | 3 | 55 | 280 | 280 |
| 20 data and 13 parity symbols | 4 | 1.65 | 242 | 280 | 448 |
| The same | 32 | 1.65 | 0 | 142 | 180 |
| **The same** | **64** | **1.65** | **0** | **5** | **68** |
| 20 and 5 | 64 | 1.25 | 18 | 192 | 230 |

## Design
- A block ends at a tick or at 56 KiB. `BlockCodec` splits it into k symbols of at most two packets, and adds k/2 + 3. Each takes another TLS connection of the lane `CODED`.
- Blocks contain ordinary frames. Acknowledgements, retransmissions and ordering are unchanged, so no model changed.
- The subscriber counts messages that were overtaken by 100 ms, and `ParityPolicy` reacts to that count. Release 0.3.0 neither sends nor reads it, so such a pair uses no parity. Without loss, the cost is two numbers in each credit.

## Measurements
`PacketLossTest` has 37 of 200 Mbit/s, 250 ms and 1% loss, in virtual time. Its maximum lag in 15 s is **240 ms with parity, and 760 ms without**.

[wan-link.py](lag-after-faults/wan-link.py) has the same link on the kernel's BBR, with TLS: `MTU=1500 LIVE_MEGABITS=37 FAULT_RATIO=0 BACKFILL_REQUESTS=0`. Its lag, from second 20 on, is the age of the newest tick that a peer of the WAN relay has synced,
with a tick every 50 ms. It excludes Raft and the index nodes. Six JVMs with C1 and the link shared three cores of a busy machine. The runs are too short for a reliable p99.9.

| build | seconds | p50 | p99 | maximum, ms |
| --- | --- | --- | --- | --- |
| No parity | 30 | 409 | 682 | 754 |
| An early build that never suspended parity | 20 | 166 | 420 | 519 |
| **Parity**, two runs | 40 each | 166, 162 | 254, 244 | 339, 369 |

## What failed
- **Suspending on the acknowledgements' lag.** Losses in the reverse direction raise it too, so its limit had to be high. On a link of 50 Mbit/s, which carries the stream but not its parity, lag reached 2.4 s, against 0.77 s without parity.
  The forward lag alone lowered that to between 1.6 and 1.9 s. The final build has 1.4 to 1.5 s, once per backoff.
- **Opening 64 connections at once, and using them 2 s later.** In three runs the lag rose to between 0.7 and 1.2 s around the start of parity, and the two runs that could suspend it did so at once. The likely causes are the handshakes' CPU time and slow start,
  which the simulated link lacks. Connections now open one per 50 ms, and the coded share rises over 1.5 s.

## Leads
- A new subscription starts without parity, and needs 9 s to reach it.
- The ratio of parity is fixed, although 0.1% loss needs far less. Above about 2% it should be too low.
- Raft between regions has no parity.
