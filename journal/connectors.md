# Flink, Hibernate Search and a database feed

**Decision:** a delete stays final by default, and the 410 names the setting that a feed needs. The real libraries run in `ClientExamplesIT` under the Maven profile `connectors`,
because their downloads and start-up take minutes.

## Flink

Its OpenSearch SQL sink sends a price edit of a retract stream as a delete and an upsert. The job's exception has the reason of the 410, with `[allow_recreate: always]`.
Recognizing a delete and an upsert in one bulk as an edit was rejected: the sink can end a bulk between them, so the job would fail rarely instead of at once.

## Hibernate Search

The first guess was that index lists and `ignore_unavailable` would suffice, because the boot failed there. The next request failed too.

| it needs | rejected | chosen |
| --- | --- | --- |
| `GET /item-write,item-read?ignore_unavailable=true` | Lists only in this route | `IndexExpression`, for every route that reads only the catalog or statistics. Searches and changes still name one index. |
| Aliases with `is_write_index` true and false | Accepting and dropping the flag, which would let writes through a read alias | The catalog stores it from cluster version 0.4, home refuses such writes, and an export carries it. |
| `_forcemerge` and `_flush` around a mass indexing | A real merge or commit on demand, which needs a message to every region | Without parameters they ask only for what already holds: durable writes, and merges when they are due. `max_num_segments` gets 400. |

The mass indexer deletes every document and indexes the same ids again, so the index needs `allow_recreate: always`.

## PostgreSQL

| option | verdict |
| --- | --- |
| Poll an `updated_at` column | Misses deletes, and transactions that commit out of order |
| Logical decoding, with the LSN as the version | Needs a plugin or Debezium, and a slot that retains the WAL while the feed is down. Not tried. |
| An outbox that a trigger fills, with its identity as the external version | Chosen. It keeps no cursor, so a late commit is not missed, and neither order nor repetition matters. |

## Times

One run each, with two regions and the client on five cores of a loaded machine, without the optimizing compiler. They show that the input fits, not the capacity.

| step | small | large |
| --- | --- | --- |
| Flink: 8 or 100,000 listings, with the start of its embedded cluster | 10 s | 38 s |
| Hibernate Search: insert 10 or 20,000 entities | 1.3 s | 26 s |
| The same: mass indexing | 1.7 s | 51 s |
| The same: a second boot that validates the index | 0.4 s | 0.3 s |
| PostgreSQL: list 8 or 100,000 rows | 0.5 s | 37 s |
| The same: replay 16 or 200,000 changes | 0.5 s | 38 s |
