# 151. A cut-off region answers nothing if only two relays return, after more than 30 s

**Open.**

**Found by** an independent model tester of the read point.

**How it showed.** Three nodes were killed, and two returned after 35 s with their disks and no reboot. Every read got 503 for the 60 s observed. 0.2.0 answered.

**Cause.** Their witnesses had expired. This is the cost of the fix of [bug 6](006-watermark-falls-after-a-move.md): the two cannot tell this from a move to another machine in those 35 s.

**Why it stays.** The old behaviour gave a wrong answer. A longer lifetime lengthens the wait after a reboot by as much. The third relay, home, or `--force-recovery` ends the outage.
