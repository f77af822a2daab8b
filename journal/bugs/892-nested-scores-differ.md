# 892. `nested` scored a repeated term once, and an unindexed boolean by BM25

**Found by** an independent model tester of the newer features and of public bug reports, on real processes.

**How it showed.** Under `keyword_repeat`, a hit had 0.922 in place of 1.0343. A `boolean` with `index: false` had 0.034 in place of 1.

**Cause.** The scorer tested a set of the terms, where Lucene adds the frequency of each element. A nested field always has terms, so the declared `index: false` was lost.

**Fix.** The scorer counts each term's multiplicity. A field remembers that its terms stand for doc values, and its query then has a constant score.

**Test.** `NestedScoreTest.scoresAsAnObject`.
