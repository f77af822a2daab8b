# 840. An ICU token filter took over 30 s for one document

**Found by** [an independent model tester](../last-features-test.md), on real processes. No release had it.

**How it showed.** A keyword had a normalizer with `icu_normalizer`. A write of 90,000 combining marks in descending order, 180 KB, got 503 after its timeout of 30 s.

**Cause.** ICU sorts a run of marks by insertion. Only the character filter charged that work, and the `keyword` tokenizer does not limit a term.

**Fix.** The token filters `icu_normalizer` and `icu_folding` charge it too. A charge alone is not enough, because home counts no steps for a document of this size, so they also refuse a run of over 1,024 marks. The write now gets 400 after 0.1 s.

**Tests.** `AnalysisComponentsTest.refusesALongRunOfCombiningMarksInANormalizer` and `refusesATextBeyondTheLimitsAtHome`.

**Cost.** One more pass over a term of over 32 characters.
