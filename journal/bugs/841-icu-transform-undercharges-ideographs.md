# 841. `icu_transform` was charged too few steps for Han text

**Found by** [an independent model tester](../last-features-test.md), on real processes. No release had it.

**How it showed.** Under `Any-Latin; Latin-ASCII`, a write of 30,000 random ideographs took 3.1 s, and its refresh 9.4 s more, on two cores. The step limit, which stands for about two seconds, admitted a document of 1 MB, which has eleven times as many.

**Cause.** Every character cost 512 steps, and the transform from Han takes far longer than others.

**Fix.** An ideograph costs 4,096 steps more, so a document may have about 54,000 and a query 5,400. A write of 300,000 gets 400 after 1.8 s. The first document is still accepted, and is as slow as before.

**Test.** `AnalysisComponentsTest.refusesATextBeyondTheLimitsAtHome`.

**Cost.** The lower limit also applies to a faster transform of Han text.
