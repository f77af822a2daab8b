# The cost of a search at the peak

2027-01-08. **Decision:** remove fixed costs one by one, and reuse a response while its shards do not change.

## The problem

Profiles from [the regional peak](regional-peak.md) are flat. Search threads had 59% of an index node's samples, and no method had over 5%.

## Measurements

[NodeHarness](search-cost/NodeHarness.java) is one node's part of a search: two of six shards, with 6.6 million listings in 37 segments.
Builds [alternate in one JVM](search-cost/BuildComparison.java) on a loaded machine. CPU µs per call in three rounds, without reused responses:

| mix | before | after |
| --- | --- | --- |
| Standard | 317, 320, 279 | 278, 273, 246 |
| Marketplace | 2,122, 1,635, 1,741 | 2,040, 1,584, 1,592 |
