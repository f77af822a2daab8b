# 232. A rebuild that starts during a cut loses a canary's rollback

**Found by** an independent model tester of regions.

**How it showed.** A cut-off canary was rolled back, and another region switched to a later rebuild; 20 s after the cut, the canary still served the withdrawn layout.
With an automatic later rebuild, it did so until it had built that one. And after a later rebuild had failed, a rollback and a new rebuild both got 409.

**Cause.** The catalog recorded only the latest rebuild. The fix of [169](169-rollback-misses-cut-off-canary.md) derived the missed switch from its fallback, which ends with the retention, or with the next rebuild.

**Fix.**
- `Rebuild.missedGenerations` replaces that derivation, and keeps the generation in the catalog. A missed rollback precedes any later rebuild, also one for which the region is released.
- `Fallback.previousGenerationNumber` restores the canary's rollback if the later rebuild ends before any cutover. `dynamic: strict` of that generation stays enforced meanwhile.
- If no rollback is possible, a region that was never released does not block a new rebuild.
- A replica applies no step limit to a generation that is older than a served one, because its rebuild can no longer fail. This is from reading, and has no test.

**Tests.** `InterruptedRebuildTest`, which includes 60,000 random changes; the script `rebuild_later_rebuild_loses_rollback`, also with `--failed` and `--automatic`.

**Cost.** Two new components of the catalog. Writes must fit the missed layout until the region has returned, and that region begins the later rebuild only afterwards.
A leader of 0.2.0 drops both components. A region with an index node of 0.2.0 may complete neither switch until that node is upgraded; not tested.

**Rejected.** Rolling back, after a failure, to the newest other generation that a region serves. That needs no new component, but it may select the withdrawn layout.

**Lead: a region of 0.2.0 under an upgraded leader.** In two runs on real processes, such a canary completed its missed rollback despite a later automatic rebuild, and in the
one that went on, also that rebuild. From reading, this depends on its first reports, which still list the retained generation. Once its nodes have deleted that, they build only the
target, and the leader waits until they are upgraded. That was not reproduced; the changelog has the upgrade step.
