# TLS, API keys and `init`

2027-01-06. **Decision:** TLS is required unless a cluster is on loopback and has no certificates. There is no switch. The provider is
BoringSSL. API keys are hashed in a file that gateways read.

## The problem

Every port was open to whoever could reach it, and the first runs on separate machines were about to start. Security had to be on
for them, so that the measured system is the one that users run.

## When TLS is on

| option | verdict |
| --- | --- |
| A `security.enabled` setting | It is an insecure switch, and `init` would have to edit a hand-written `cluster.yaml` and lose its comments. |
| Only off loopback | TLS could not be tested on one machine. |
| Off loopback, or when `ca.crt` is beside `cluster.yaml` | Chosen. `init` only adds files. |

"Loopback" is decided from the text, without DNS: Debian maps a machine's own name to 127.0.1.1, so one file would give different
answers on different hosts. Nodes can join at run time, so a node without TLS also refuses to dial an address that is not loopback.

## The TLS provider

CPU time to encrypt and decrypt one message through two Netty pipelines in one thread (TLS 1.3, AES-128-GCM, JDK 25), in three alternating
rounds after a warm-up round, on a busy machine:

| provider | 300 bytes | 64 KiB |
| --- | --- | --- |
| JDK | 3.7, 10.7, 2.9 µs | 44, 53, 43 µs |
| BoringSSL (netty-tcnative) | 2.9, 2.5, 2.7 µs | 24, 25, 23 µs |

BoringSSL takes a little over half the time on batches, and about the same on small messages. Ratis uses its own shaded copy. Loading a
node's certificate and building its three contexts took 1.0 s of CPU in a cold JVM. Part of that is Netty loading 610 classes of
Bouncy Castle, which is on the class path only because the JDK has no API that issues certificates.

## Identity

The common name is the node name, and both ends compare it with the name in the transport's handshake. Checking the host instead would
not tell apart the nodes of one machine, and would fail behind the WAN emulator's ports on another address.

Ratis only checks that a client's certificate is from the CA. With that alone, any gateway's key could send `AppendEntries` in the
leader's name. `SenderVerifier` compares each request's sender with the certificate. Ratis has no hook for the dialing side, which
keeps gRPC's host check. Forwarded transport frames still name their origin without proof, so nodes remain trusted as a group.

A node's certificate and key share one file, so that a renewal is one rename and cannot leave a mismatched pair.

## Handshakes and heartbeats

All connections are accepted on the control thread, which also answers heartbeats with a 150 ms timeout. A restarted node accepts
dozens of connections at once, and verifies their certificates in Java code that is not compiled yet. The verification therefore runs on
virtual threads. This was a precaution; the version without it was not measured.

TLS 1.3 makes a first connection three round trips instead of two. The 3 s handshake timeout restarts after TLS; doubling it
would also have doubled the time that a dial to a paused node stays pending. Netty waits up to 3 s to flush `close_notify`, which on a cut link
would have delayed every abort, so that wait is 1 ms.

## API keys

A key has 256 random bits, so one SHA-256 for each request is enough, and there is no cache of verified keys to invalidate. Keys in the
catalog would reach every gateway by themselves, but a gateway could then not authenticate anyone before it has heard from home, which is when
an operator needs its health most. They are in a file that gateways read every 2 s; the price is that a revocation must be copied
to each gateway.

## Found while reviewing the limits

A connection that never finished its first header counted as idle, and so held one of the 16,384 slots for 10 minutes without a key. It
now gets `http.transfer_timeout`. The content-type check did not cover requests without a body, so any web page could have sent
`POST /index/_rebuild/_cutover` to a loopback cluster; hence the origin check.
