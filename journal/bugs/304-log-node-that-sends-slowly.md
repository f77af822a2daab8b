# 304. A log node that only sent slowly kept its WAN streams

**Found by** the simulation, and shown on the kernel's TCP.

**How it showed.** A log node was current and answered its peers promptly, but could send only half of the log's rate. Without flow control, its regions were 6 to 8 s behind after 10 s (P1).

**Cause.** To a relay this equals a slow link, and the node's peers saw nothing wrong.

**Options and wrong guesses.** A trial of another log node bounded the lag at 1.5 s, but raised it from 2.3 to as much as 4.1 s when the link was the cause ([standby-parent.md](../standby-parent.md)).
The node's stream to home's own relay is no evidence, since that relay may use another log node.

**Fix.** A log node with a lagging stream measures its send rate inside its own region, and reports itself if it cannot send one more copy of the log there (`SendRateMonitor`).

**Test.** `SlowNodeTest`: `home-1, HALF_SEND_RATE` and `leavesALogNodeThatOnlySendsSlowly`.

**Cost.** While a relay lags, its log node sends up to 0.4 times the log's rate as padding inside its region.

**What remains.** A node that is slow only towards other regions, or has no other log node or relay in its region, still looks like a slow link. The probes start with cluster version 0.4.

**Expected failure.** `SlowNodeTest.leavesALogNodeThatSendsSlowlyAndIsAloneInItsRegion` shows the remainder for a log node that is alone in its region.

**Not built: probes to other regions.** They would cover both cases, but each would send 0.2 s of the log's rate over a link that is already suspected to be full. A probe on an idle WAN connection also needs several round trips
in TCP's slow start, so a healthy node would report itself whenever a link lags. That is the trial above, with padding added. This is by reading; nothing was measured.
