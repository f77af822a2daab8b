# 74. With only one current relay, every read gets 503

**Found by** the fault campaign (runs 11 and 12), and shown on one machine by an independent model tester of histories.

**How it showed.** With one relay paused and a second one some seconds behind, every read failed for 18 s.

**Cause.** The current relay raised its own register to a tick that only it had synced. Every read then had to write that tick back to the slow relay, which confirmed it only after syncing it.

**Fix.** A tick reaches a register only after two relays have synced it: the proposer, and the one that accepts the proposal (see [bug 73](073-read-point-passes-a-restarting-shard.md)). The register's own
wait for the log is then redundant, and is gone.

**Tests.** `ReadAvailabilityTest.answersWithOneRelayPausedAndAnotherBehind`, `models/point_advance.pml`, and `readpoint_one_current_relay.py`.

**Cost.** While a relay of 0.2.0 still runs, its candidates can be published before a second relay has synced them. A power loss of a cut-off region in that window can delay its reads, but cannot lower the watermark.

**A wrong guess.** The earlier plan was only to propose ticks that a second relay has synced. That fails if the slow relay falls behind first and the second current one then stops:
the point is already past the slow one (`CONFIRM_AFTER_SYNC`, and the test's second case).
