# 875. A function of weight 0 made `function_score` omit its best hits

**Found by** an independent model tester of shards, on real processes.

**How it showed.** With `score_mode: sum`, `size: 10` had none of the 20 best hits.

**Cause.** The evaluator pruned a document by the sum so far, once any function had matched. While all weights are 0, the final factor is 1, not that sum.

**Fix.** It prunes only once the sum of the weights is positive.

**Test.** `RankingTest.functionOfWeightZeroPrunesNoHit`.
