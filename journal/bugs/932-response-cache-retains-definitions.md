# 932. The response cache leaked one definition per catalog change

**Found by** an independent model tester of crashes and stalls, on real processes.

**How it showed.** With a definition of 3.9 MB, about 100 alias changes and repeated searches ended a node.

**Cause.** Each entry referred to its `Layout`, which every catalog decodes anew, and no entry expires.

**Fix.** The reference is weak. An entry whose layout has been collected is a miss.

**Test.** `ResponseCacheTest.keepsNoLayoutReachable`.
