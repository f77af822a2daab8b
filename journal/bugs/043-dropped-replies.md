# 43. Large reads get no response after a burst

**Found by:** an independent model tester of the clients.

**How it showed:** Of 100 concurrent searches for 10 MB with `timeout: 10s`, 51 had no response after 40 s, on an idle
cluster.

**Cause:** A connection discarded every frame beyond `transport.max_outbound_bytes`. For a reply, only a counter recorded
that. The gateway left a search's timeout to the index nodes, and waited 60 s for each call.

**Fix:** A reply of up to 512 bytes is queued beyond the limit, and a larger one is replaced by a small failure. If 32,768 of
those wait, the connection closes, which fails its calls. This is in `Connection`, so it covers every lane and forwarded
replies. The caller gets a `CallException` that is possibly delivered: a write is sent again under its request id, and a read
goes to another replica or gets 429. The sweep that hedges overdue rounds now also checks their deadline (`RoundLimits`),
which starts with the first attempt and spans all rounds and repetitions. (An `_msearch` restarts it in each attempt, or one unavailable index
would time out the other items.) The gateway then cancels the work on the nodes.

**Tests:** `NettyTransportTest.failsACallWhoseResponseMeetsAFullQueueAndDeliversSmallOnes`,
`ConnectionTest.closesWhenEvenTheFailuresOfDroppedRepliesDoNotFit`,
`RegionReadTest.endsARoundAtItsDeadlineWhileResponsiveNodesSendNothing`; the script `clients_large_reads_hang`.

**Cost:** No new frame kind; a caller of 0.2.0 sees a 503. A search whose `timeout` is under 3 s now gets 504 at that time
while a shard is unavailable, in place of 503 after 3 s. Speed is not measured.

**Rejected:** A rejection frame or a 429 from the transport would claim that a saved write was not executed. Closing the
connection at the first drop would fail all the small calls on it. A forwarder that has no connection back to the caller
still cannot tell it anything.
