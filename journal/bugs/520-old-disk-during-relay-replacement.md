# 520. An old relay disk during a replacement could lower the watermark

**Found by** `models/relay_replacement.pml`, where it was a stated limit. It became a fault of the defaults once [replacements were unattended](../zones-and-lost-nodes.md). Not run on real processes.

**How it showed.** Relays A and B published a point that C lacked. A went down, and D replaced it while B returned with an old disk. D merged B and C, B merged C and D, and each took the result as its floor.

**Fix.** While the voting set has a joining relay, a merge is a floor only if two of its registers are complete. Otherwise the relay takes home's position. The joining relay needs a probe that it sent after its merge, or after a handover.

**Tests.** `HomeFloorTest.needsTheFloorOfHomeIfAPeerHasAnOldDiskDuringAReplacement`; `INCOMPLETE_MERGE` in the model.

**A wrong guess.** The rule alone left the model violated: B lost the new voting set before C had it. The model merged each peer once, whereas the code has always needed several rounds. `ONE_ROUND` keeps that case.

**Cost.** If a relay reboots during a replacement, and the region is then cut off, it answers 503 until it reaches home.

**Second reading,** by an independent model; not reproduced. The first fix let a joining relay accept the reply to a probe that it had sent before its merge fenced the old set.
Within the probe's timeout of 3 s, A and B could publish a point above the probed position, B could return with an old disk, and C and D could then answer below that point.

`85ceac89` closes that case, as a further independent model confirmed by reading. A merge result stores its time, and `RegisterRecovery.offerHomePosition` compares it with the probe's send time, which is the Spin model's order.
The next probe follows within 100 ms. No test covers the condition. After `--force-recovery`, only one peer is fenced, so the bound assumes that the other peer and the leaving relay publish nothing.

**The first rule was too broad.** Simulation seed 26 cut the power of an isolated region whose joining relay had voted, but was not admitted yet. No register was complete, so the region answered nothing.
The rule now applies only until the joining relay has voted, and a relay clears that mark when it joins. A power loss before that vote still waits for home. 

A further independent model read this change, and found no fault: the mark is stored only with a register that has reached its floor, and is cleared in the same write as the new voting set, or an earlier one.
It added `HomeFloorTest.resumesWithoutHomeAfterAPowerLossOnceTheJoiningRelayHasVoted` and `ignoresTheVotesOfAJoiningRelayFromItsEarlierMembership`, and `POWER_LOSS`, `NO_MARK` and `NO_MARK_RESET` in the model.

## A leaf relay kept `--force-recovery`

**Found by** an independent model tester of storage and recovery, on real processes. A log node that was also a leaf relay had started with the option. Much later it replaced a voter during a partition, and both sides answered, one at a lower watermark.

**Cause.** Only a merge used up the override, and a leaf relay never merges. At its promotion it fenced one peer in place of two.

**Fix.** The override applies only to a vote that home had granted at the first position which it reports to this process (`RegisterRecovery.isOverrideAvailable`). The documented use, a restart of the relay that is taking over, still works.

**Test.** `RelayReplacementTest.appliesTheOverrideToNoVoteThatTheRelayGetsAfterItsStart`. No model covers the override. **Cost.** None.
