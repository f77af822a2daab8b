# 82. The burst after a gateway's pause exceeds 3 s

**Found by** the fault campaign; an independent model tester of clients' histories wrote its script.

**How it showed.** 2,000 writes/s used 60% of a link. After their gateway's pause of 8 s, lag reached 3.3 s.

**Cause.** Flow control assumed that any region can apply 2.5 times `write.min_rate`, and admitted 1.6 s of that at once. The link carried 1.65 times. An earlier attempt had changed the pacer instead.

**Fix.** The assumed capacity is 1.5 times the minimum rate, whose window even a region at that rate applies within 3 s. To keep the ramp as fast, the estimate also rises with samples of half a second.

**Tests.** `FlowControlTest.boundsTheLagOfABurstAfterAPauseOfTheWriters`: 4.1 s before, 2.1 s after. `flow_burst_after_gateway_pause.py`: 1.9 s. The campaign's case at 30,000 writes/s was not repeated.

**Cost.** The first window is 40% smaller. In the simulation, a step from no writes to 15 times the minimum rate delayed a write by at most 482 ms, against 625 ms before.

**Tried in vain.** A factor of 1 without the short samples gave 1.4 s of lag, but that step then delayed writes by 1.5 s and refused some.

## The second cause: the pacer measured an idle link

**How it showed.** On later code the script gave 3.6 s once, and then 1.5, 2.1, 1.4 and 2.8 s with the leader's rates sampled. In the last of those runs, the stream
sent 3 Mbit/s on a link of 20 just after the burst began, and needed 4 s to regain the link's rate. Flow control was already at `write.min_rate`.

**Cause.** `SendPacer` took the first round with a backlog for a measurement of the link. What a round delivers was sent a round trip earlier, so after a pause most of it
is idle time. The floor, which hides this under steady writes, expires after 4 s. A delay of about 25 ms then set the rate to that measurement. The result depended on where in a round the burst began.

**Fix.** Only the second consecutive round with a backlog can lower the rate, as was already the rule for blocked rounds.

**Tests.** `SlowLinkTest.keepsTheRateOfTheLinkForABurstAfterAnIdlePeriod`, at four offsets within a round: up to 4.7 s before, and 1.7 to 2.0 s after.
The script gave 1.5 and 1.3 s.

**Cost.** A burst overflows a short queue for one more round. On a simulated link of 20 Mbit/s with a queue of 50 ms, it dropped 14 to 23 MB against 13 to 26, and lag fell from 3.0 to 4.4 s to 2.6 to 2.8 s.

**Wrong guesses.** We suspected the fixes of 81 and 84. The defect is in release 0.2.0 too. Three clusters at once on five cores gave up to 34 s, which shows only that they lacked CPU time.
