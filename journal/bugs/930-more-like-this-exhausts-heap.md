# 930. `more_like_this` kept every candidate term for each shard

**Found by** an independent model tester of the newer features, on real processes.

**How it showed.** Six searches for a document of 16,000 distinct words, on 216 shards, ended nodes.

**Cause.** The shard's searcher cached the lookup of each candidate until the search ended.

**Fix.** A list of over 256 terms is counted in batches by temporary searchers. The few selected terms are looked up again.

**Test.** `TermExpansionsTest.retainsNoneOfManyCountedTerms`.
