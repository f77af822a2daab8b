# The transport between nodes

2027-01-06. **Decision:** a framing of our own on Netty, with separate connections for each lane. A write that may have arrived is now
resent too ([write-resend.md](write-resend.md)).

## The problem

Four kinds of traffic share each pair of nodes: heartbeats and credits, client requests, live batches and backfill. Earlier measurements on a 250 ms, 200 Mbit/s link showed that one TCP connection carries 78 Mbit/s, barely the live rate, and that unpaced bulk traffic triples the round trip of a small stream. Two callers also need more than "the call failed": a gateway may resend a write only if it certainly did not arrive, and a search must leave a paused replica within 250 ms.

## Choices

**Own framing on Netty, not gRPC.** HTTP/2 puts all streams in one TCP connection, so lanes and stripes would need separate channels anyway. We also need source routing and control over the moment at which a frame leaves the process. gRPC was not measured.

**`possiblyDelivered` is decided under one lock.** A request stays in our own queue until the socket is writable and the handshake is answered. The I/O thread and the timeout race for the call's lock: whoever is first decides between "handed over" and "abandoned", and an abandoned request is never written. The price is that a cold connection costs two round trips, where sending behind the handshake would cost one; but then every request into a silently cut link would have an unknown outcome. Connections therefore stay open once used, and a node opens its live connection to a remote relay as soon as that relay's heartbeats arrive.

**Silence is counted in timer runs, not read from a clock.** With a clock, a node that resumes from its own pause finds every peer silent before it has read their answers. A timer with a fixed delay on the connection's thread runs once after a pause. The control lane has its own thread, so decoding a 100 MB request does not delay heartbeats.

**Any received byte counts as a sign of life.** A ping on a bulk connection can wait behind 64 MB. The accepting side therefore acknowledges progress once a second by itself, and a connection with an unanswered write is aborted after five silent seconds. At first every connection pinged once a second; see [small machines](small-machines.md) for why an idle one now pings every 20 s. The abort is a reset: a normal close would let TCP deliver obsolete requests after the heal.

**The first `isResponsive` is optimistic.** Heartbeats start on first use, because all pairs of a 200-node region would exchange over a million a second. A strict answer would refuse a gateway's first search, so a peer counts as responsive while the first attempt to connect is pending, for at most three heartbeat timeouts.

**Stripes go by least unsent data, with `TCP_NOTSENT_LOWAT` at 128 KB.** Without that option the kernel accepts megabytes, and a stalled connection looks as empty as a healthy one. Its gain was not measured, because the emulator does not model loss.

**Frames are byte arrays.** Pooled buffers would save one copy in each direction, but duplicating, delaying, forwarding and discarding a frame would each need reference counting. The measured cost below is a small fraction of a search's 600 to 900 µs.

## The WAN emulator

It proxies TCP, so it cannot drop packets. A full queue stops reading from the socket instead. Each connection may overshoot the 200 ms queue by one 32 KB read, so a small stream waits for the queue but never for a busy connection's backlog. The proxy's receive buffers are fixed at 256 KB; the kernel would otherwise grow each to 32 MB, an invisible second queue.

## Measurements

One run, all transports and the emulator in one JVM, on a shared 32-core AMD EPYC virtual machine with a load average of 8. Requests of 200 bytes and responses of 500 on one connection; CPU is that of both sides.

| calls in flight | calls/s | CPU per call |
| --- | --- | --- |
| 256, first 3 s (warm-up) | 104,000 | 13.3 µs |
| 256, next three 3 s intervals | 168,000 to 186,000 | 7.6 to 8.4 µs |
| 16 | 64,000 | 16 µs |
| 1 | 4,500 | 186 µs |

With one call in flight the cost is thread wake-ups, so under light load the number of hops between threads matters more than serialization.

Four links of 200 Mbit/s (three at 250 ms, one at 500 ms), each with 40 MB of bulk requests outstanding, carried 800 Mbit/s in total for 0.39 emulator cores. The control lane's round trip on a 250 ms link rose to at most 551 ms, and `isResponsive`, sampled every 2 ms, never turned false.
