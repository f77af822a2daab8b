# 1003. A job of increments overloaded a region's link

**Found by** an independent model tester of the core.

**How it showed.** Each listing had had 15 fields changed. Bulks of `views++` were admitted at about 1,500 writes/s over a link of 4 Mbit/s, and the region's lag rose to 16 s.

**Cause.** An attribute update's record repeats every field that has changed since the last put, here about 1 KiB, but flow control charged a quarter of a write for it.

**Fix.** It costs a write per KiB of its record, and at least a quarter. One run of the tester's script then had 713 writes/s, and a lag of at most 0.7 s.

**Test.** `AttributeUpdateCostTest`.

**Cost.** Updates with records over 256 bytes are admitted more slowly under flow control.
