# 92. A pause during the warm-up halts the node

**Found by** an independent model tester of upgrades.

**How it showed.** A node that was paused for 35 s in its first warm-up search exited with code 70 when it resumed.

**Cause.** The search timed out, and the warm-up caught only I/O errors. The leader's warm-up already logs every failure.

**Fix.** Any exception only ends the warm-up.

**Tests.** `WarmUpTest`, and `upgrade_pause_during_warm_up.py`.

**Cost.** None.
