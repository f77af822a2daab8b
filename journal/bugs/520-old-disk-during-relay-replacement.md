# 520. An old relay disk during a replacement could lower the watermark

**Found by** `models/relay_replacement.pml`, where it was a stated limit. It became a fault of the defaults once [replacements were unattended](../zones-and-lost-nodes.md). Not run on real processes.

**How it showed.** Relays A and B published a point that C lacked. A went down, and D replaced it while B returned with an old disk. D merged B and C, B merged C and D, and each took the result as its floor.

**Fix.** While the voting set has a joining relay, a merge is a floor only if two of its registers are complete. Otherwise the relay takes home's position. The joining relay needs a probe that it sent after its merge; a model reader found that condition missing, and it has no test of its own.

**Tests.** `HomeFloorTest.needsTheFloorOfHomeIfAPeerHasAnOldDiskDuringAReplacement`; `INCOMPLETE_MERGE` in the model.

**A wrong guess.** The rule alone left the model violated: B lost the new voting set before C had it. The model merged each peer once, whereas the code has always needed several rounds. `ONE_ROUND` keeps that case.

**Cost.** If a relay reboots during a replacement, and the region is then cut off, it answers 503 until it reaches home.

**Second reading,** by an independent model; not reproduced. One case remains. After a merge, `RegisterRecovery.offerHomePosition` accepts the reply to a probe that a joining relay sent before the merge had fenced the old set.
It takes the maximum with the merged register, which covers the points in between only if that register is a floor. So A and B can publish a point above the probed position, B can return with an old disk, and C and D can then answer below that point.
B's restart and the merge must both fit within the probe's timeout of 3 s. A merge result should store its time and require a later probe, as `HandedOver` does.
