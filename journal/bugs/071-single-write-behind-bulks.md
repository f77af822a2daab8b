# 71. A single remote write waits behind bulks

**Found by:** an independent model tester of clients' histories.

**How it showed:** Beside twelve clients with bulks of 2 MB on a link of 40 Mbit/s, a single write through the same gateway
took 4.6 s.

**Cause:** All requests to a node shared one connection.

**Fix:** Between regions, requests of up to 32 KiB, of up to 320 KiB and larger ones each have a connection.

**Tests:** `NettyTransportTest.doesNotQueueASmallRequestBehindALargeOneBetweenRegions`; the script
`history_single_write_waits_behind_remote_bulk`: 0.3 s at the median, 0.7 s at most.

**Cost:** Up to two more connections for each remote peer. A single document over 320 KiB still queues with the bulks.

**Rejected or tried in vain:** Priorities in the connection's queue: the socket's buffer and one frame already hold seconds
of data.
