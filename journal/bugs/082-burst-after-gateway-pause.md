# 82. The burst after a gateway's pause exceeds 3 s

**Partly fixed.**

**Found by** the fault campaign; an independent model tester of clients' histories wrote its script.

**How it showed.** 2,000 writes/s used 60% of a link. After their gateway's pause of 8 s, lag reached 3.3 s.

**Cause.** Flow control assumed that any region can apply 2.5 times `write.min_rate`, and admitted 1.6 s of that at once. The link carried 1.65 times. An earlier attempt had changed the pacer instead.

**Fix.** The assumed capacity is 1.5 times the minimum rate, whose window even a region at that rate applies within 3 s. To keep the ramp as fast, the estimate also rises with samples of half a second.

**Tests.** `FlowControlTest.boundsTheLagOfABurstAfterAPauseOfTheWriters`: 4.1 s before, 2.1 s after. `history_known08_burst_after_gateway_pause.py`: 1.9 s. The campaign's case at 30,000 writes/s was not repeated.

**Cost.** The first window is 40% smaller. In the simulation, a step from no writes to 15 times the minimum rate delayed a write by at most 482 ms, against 625 ms before.

**What remains.** The script's only other run gave 3.6 s. It had the fix of 81 and the later changes for 84 and 197, on a busy machine. The cause is not diagnosed.

**Tried in vain.** A factor of 1 without the short samples gave 1.4 s of lag, but that step then delayed writes by 1.5 s and refused some.
