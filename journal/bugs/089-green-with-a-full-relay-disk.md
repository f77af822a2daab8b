# 89. Health is green while a relay's disk is full

**Found by** an independent model tester of regions.

**How it showed.** After 20 s of failed writes on one relay, health was green. Stopping a second relay, as a rolling restart does, then failed every read.

**Cause.** A relay counted as ready from the moment that it had recovered after its start.

**Fix.** It is ready only while its log has synced what it had received 1.5 to 3 s ago and, for a voter, while its log and its register have reached the point of that time. That covers a hung disk and a
relay that lags, which a flag for failed writes would not.

**Tests.** `ReadAvailabilityTest.namesARelayThatCannotWriteItsLogOrItsRegister`, and `region_green_with_full_relay_disk.py`.

**Cost.** A drain of a relay also waits while one of the other two lags. A full disk shows only with the first write after it has filled.
