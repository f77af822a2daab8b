# 277. A region's stream stalled without end after a reboot of its source

**Found by** the simulation, in seed 4008463 of 20,000.

**How it showed.** A log node rebooted within 0.3 s while messages were duplicated and dropped. Its subscriber stayed connected, and received no record for the remaining 92 s.

**Cause.** The new process accepted a repeated request for the old subscription. A subscriber echoes the highest timestamp that it has seen, here one of the clock before the reboot. The source
ignored such an echo, and so never found a frame lost. The pacer waited for that frame, while heartbeats and credits kept the stream open.

**Fix.** An echo from the future ends the subscription, as an acknowledgement of unsent frames does. The subscriber then opens a new one.

**Tests.** `FrameSenderTest.endsASubscriptionThatEchoesTheClockOfThePreviousProcess`. There is no script: the source must return on another monotonic clock within the stream's timeout.

**Cost.** One new subscription in that case.
