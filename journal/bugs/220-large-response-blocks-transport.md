# 220. Large aggregation results block a transport thread

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** Beside one client with 1,000 `stats` in each of 1,900 buckets, 51 of 6,711 single writes took 0.7 to 0.9 s. The lead also feared that
the node would count as paused, but a busy thread does so only after 30 s.

**Cause:** The I/O thread decoded each response, of about 70 MB of numbers, before it read the next frame of any of its connections.

**Fix:** Other threads decode a response of 4 MB or more on the request lane (`LargeResponseDecoder`). They take one per connection at a time. A second one is
still decoded by the I/O thread, so that TCP holds its sender back. The slowest write then took 0.34 s, in one run.

**Tests:** `LargeResponseTest`; the script `stress_request_delays_single_writes aggregations`.

**Cost:** Up to one more undecoded response in memory for each connection.

**Rejected:** Suspending the connection's reads meanwhile: it also carries the results of writes. An unbounded queue: a gateway reserves a response only once it is decoded.
