# 304. A log node that only sends slowly keeps its WAN streams

**Open.** Found by the simulation, and shown on the kernel's TCP.

**How it shows.** A log node is current and answers its peers promptly, but can send only half of the log's rate. Without flow control, its regions were 6 to 8 s behind after 10 s (P1).

**Cause.** To a relay this equals a slow link, and the node's peers see nothing wrong.

**Tried.** A trial of another log node bounds the lag at 1.5 s, but raised it from 2.3 to as much as 4.1 s when the link was the cause. [standby-parent.md](../standby-parent.md) has the patch.
Evidence that does not cross the link should decide instead, such as the rate of that node's stream to home's own relay.

**Test.** `SlowNodeTest.leavesALogNodeThatOnlySendsSlowly`, an expected failure.
