# 958. `/_slow_searches` is empty although a recent search was slow

**Found by** an independent model tester, on real processes.

**How it showed.** `/_slow_searches` is empty although a recent search was slow.

**Cause.** `SlowSearches.addSlowest` drops the 21st slowest search, although it outlives the others.

**Fix.** Each interval of 10 s keeps its own 20 slowest searches (`SlowestSearches`). Only a search that expires within 10 s can be missing.

**Rejected.** Dropping a search once 20 later ones are slower. That is exact, but keeps every search while a queue drains.

**Cost.** A gateway keeps up to 1,820 entries, of at most 4,096 bytes of body each.

**Test.** `SlowestSearchesTest`.
