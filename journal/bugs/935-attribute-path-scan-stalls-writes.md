# 935. One update of a dotted counter stopped all writes

**Found by** an independent model tester of crashes and stalls, on real processes.

**How it showed.** A document of 260 KB had 30,000 numbers below long keys. An update of `stats.views` took 27 s, and writes to other indexes got 503.

**Cause.** `AttributePatch.hasRepeatedPath` built the whole path of every scalar, to look for a second spelling.

**Fix.** `ScalarScanner.findPath` keeps the path of each open level, so it decodes a key once. It builds nothing below a path that is longer than the 128 characters of a patch's field name.

**Cost.** None.

**Test.** `AttributePatchTest.derivesAPatchBesideManyValuesWithLongPaths`. The old code exceeds its limit of 20 s.
