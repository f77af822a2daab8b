# Relisted ids and aliases

2027-01-08. **Decision:** a delete stays final by default. `allow_recreate: always` and `skip_writes_to_deleted` relax that
for a feed, and change without a rebuild. An alias is a further name in `IndexMetadata`.

## Problem

A connector sends a plain index operation or an upsert for a relisted id. That got 410 even with `allow_recreate`, and
the setting itself changed only by a rebuild. The high-level REST client got 400 for parameters that it always sends.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Accepting plain writes | Widening `allow_recreate: true`. Existing indexes would lose the protection against a delayed write. | A third value |
| Skipping | A request parameter, which connectors cannot send. A fourth value, which would exclude skipping together with explicit recreation. | A second setting |
| Result of a skipped write | 409, which only some connectors tolerate | `noop`. A write with `if_seq_no` still fails, because success would claim that its condition held. |
| Storage | A new catalog component | The settings of every generation, like `number_of_replicas`. A running rebuild therefore cannot undo a change. |
| Ignored settings | Storing them, so that `GET /{index}` would show a `refresh_interval` that does not apply | Dropping them |

Home resolves the alias of a write in the total order, and a region resolves that of a read at its read point, so a
switch is atomic for both. A write's result repeats the name in the request: returning the index's own name would add a
string to every result that crosses the WAN.

The high-level client brings Lucene 9, so its test is an example project with its own class path.
