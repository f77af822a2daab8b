# 194. Two dead voting relays cannot be replaced once the third has restarted

**Found by** an independent model tester of the read point's fixes.

**How it showed.** After two relays were added and both dead ones drained, no relay took over within 60 s: the leader waited for a report.

**Cause.** The second fix of [bug 6](006-watermark-falls-after-a-move.md) gave a relay home's floor only after one peer's reply, and a relay without a floor does not report.

**Fix.** Once the operator has drained both peers, the relay takes that floor 31 s after its start. It then also counts as available without having reached the
floor, which it cannot do alone. Two lost registers are outside the model, and no reply of the dead relays may be used again.

**Tests.** `IncarnationTest.reportsItselfAvailableWithoutAPeerOnceBothAreDrained`, and `readpoint_dead_relays_after_survivor_restart.py`.

**Cost.** None known.
