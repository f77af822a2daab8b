# 180. A leaf relay that receives nothing becomes a voter

**Found by** a model reader, as a lead, and shown on real processes by the model that fixed it.

**How it showed.** A firewall dropped a leaf's connections to the voters. It stayed available, and took the vote of a healthy relay that was drained.

**Cause.** A leaf was ready once it had reached the position that home had at its start. It noticed another history only while it heard a voter.

**Fix.** A leaf is ready only while a voter feeds it, which proves their histories compatible, and while it has synced what the probing voter had 1.5 to 3 s earlier.

**Tests.** `LeafReadinessTest`, and `readpoint_stuck_leaf_is_promoted.py`.

**Cost.** One more component in the probe, which 0.2.0 omits. Health is `yellow` while a leaf is behind.
