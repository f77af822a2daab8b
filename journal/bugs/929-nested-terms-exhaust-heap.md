# 929. `terms` inside `nested` built a hash set for each shard

**Found by** an independent model tester of the newer features, on real processes.

**How it showed.** 16,384 values of 400 bytes, on 360 shards, ended nodes.

**Cause.** Each weight copied the values into a `HashSet`, and a search keeps every shard's plan.

**Fix.** The query has one `BytesRefHash` per list, which all shards share. It is smaller than the request's parsed body.

**Test.** `NestedMemoryTest.shardsShareTheSetOfTerms`.
