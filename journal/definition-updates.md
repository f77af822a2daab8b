# Changing a definition without a rebuild

## The problem

One synonym, one empty field or `_meta` reindexed every document, and the next change got 409 meanwhile. Editing the catalog alone would not do: a replica kept the layout
with which it had opened, so answers would have depended on when each had restarted.

## Knowing that no document has a field

| option | verdict |
| --- | --- |
| Only under `dynamic: strict` | Kept for earlier indexes. Most mappings are not strict. |
| Scan home's store | Takes as long as a dry run. |
| Ask the shards, which index unmapped paths | They do so only without `dynamic`, and lag behind the sequencer. |
| The sequencer records each new path in the catalog, before the document | Chosen. Elections, backups and restores then keep the list consistent with the store at no further cost. |

Validation already resolves every key, so it reports the unmapped ones. Each extension costs a whole catalog record, and `WrittenPaths` allows 65 per index.
The first version wrote one per document: a bulk of 500 documents with one new key each took 4.8 s instead of 0.3 s, beside an index with 20,000 synonym rules.
One record now covers a slice of the sequencer. The bulk then took 237 ms instead of 70, but without that index, so the two gains are not separated.

The list covers every document ever written, not only the live ones. That lets a replica replay any old record under its newest layout.

## Reaching the replicas

A shard's stream omits the definitions, which can have megabytes. It now carries only the position of a change. `DefinitionGate` holds the stream there until the node has that catalog.
Gating every catalog would have been simpler, but would have added a wait to each election. Each snapshot and commit names its definition, and a search uses exactly that layout.
`models/definition.pml` checks these rules.

- **A wrong guess:** that a replica could report a tick whose layout its node had skipped, and refuse the rare read of it. The simulation failed 55 of 300 seeds, because
  a reported tick must be readable. Such a tick is now withheld.
- The aggregation cache was keyed by the text of the query, and would have kept the counts of the old synonyms. Its key now has the definition's digest.
- A gateway parses a search of a point in time under its current catalog. After a change, the index nodes return the earlier layout.

## Large synonym lists

Each compilation built Lucene's synonym map twice: once to validate the filter alone, and once for its analyzer. The profile showed sorting, hashing and the FST's suffix sharing.

| step | one schema with 20,000 rules of three random words; the last three of five compilations in each JVM, on a loaded machine |
| --- | --- |
| Before | 1.4 to 2.2 s |
| `SynonymMapBuilder`, which a test compares with Lucene's builder | 1.0 to 1.7 s |
| Validation builds no map, but applies the same limits | 0.7 to 1.4 s |

On one region of three nodes, such a change took 3.7 to 6.6 s before (five cores), and 1.4 to 1.6 s after (three cores); the next search took 2.4 to 4.2 s, and then 0.6 to 0.9 s.
The runs did not alternate, and the load of the machine varied. **The target of 1 s is not met** with these rules. What remains was not profiled on the cluster.

A map that is built at its first use would spare the leader, but keeps the parsed rules on the heap. It was not tried. Gateways and index nodes still compile at their first search.

A score script reads the doc values of a field that `_source` hides. That stays: a sort or `docvalue_fields` already returns the same values to the same role.
