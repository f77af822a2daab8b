# Modules that show the design

2027-01-09. **Decision:** `mapping`, `query` and `protocol` are modules. The three roles do not depend on each other, and `tools` depends on none of them.

## The problem
`gateway` depended on all of `home` and `index`, and `tools` on `gateway`. Only a test with a list of five packages kept a gateway from reading a shard.

## What the class graph showed
The first guess was that moving packages would suffice. It did for `home`, where the gateway needed only the messages and two predicates of `CatalogEditor`. But
the gateway's imports from `index.search` reached, transitively, the search cache, the in-memory segment and the CPU scheduler. There were three causes:

| cause | options | chosen |
| --- | --- | --- |
| Each aggregation class parsed, collected and reduced | Move collection to `query` behind an interface for segments, or split the classes | Split. That interface would have fixed the cache's layout just before its redesign. `AggregatorTree` and `KeySources` switch over the sealed types. |
| Fuzzy, prefix and `cross_fields` queries read the cache | | `ShardSearcher`, with three methods |
| A scroll compiled its sort, only to learn whether it is by relevance | Move the sort columns, which read heap columns, or share only the syntax | `SortElement` |

The cost is that the parsed aggregations have public accessors.

All settings are in `core.settings`, because the commands validate every role's settings. The messages of the channel stay in `channel`, beside their clients, which every role uses.
The tests of `gateway` still run on real shards, and those of `tools` on a real backup, through dependencies of test scope.

## What failed
The moves landed in two commits, since a fix of the histograms was under way. The script that rewrote imports knew the second step early, and was used on other work, so main did not compile
for ten minutes.
