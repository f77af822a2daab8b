# One committed cluster version

## Problem

Release 0.3.0 learned what its peers could do in three ways: gossiped feature versions, booleans in messages, and null components. Each new
format chose its own, and bugs 133, 135, 145 and 209 were formats that had chosen none, or one with a gap. Gossip also gave two leaders different answers.
Release 0.4.0 adds catalog components that 0.3.0 would drop without an error, because it ignores unknown CBOR properties.

## Decision

The catalog holds a version, so it has a position in the log, and every node agrees on which records follow it. [docs/formats.md](../docs/formats.md#the-cluster-version)
has the rules. The raise and its safety are separate. The leader raises on knowledge that may be stale, which at worst excludes a node that was
just downgraded. Safety comes from what each node refuses.

Release 0.3.0 cannot be changed, so every refusal is either made by the new build, or uses a check that 0.3.0 already has: the format versions
of `node.owner`, of a Raft entry and of the store.

## Options

| option | result |
| --- | --- |
| Refuse at the handshake only | An open connection carries the new data. `HANDSHAKE_ONLY` violates the model. |
| Refuse inbound connections once a role has seen the catalog, as 0.3.0 did | It misses the connections that the new node has dialed, and frames that it forwards undecoded (`NO_NOTICE`). |
| Two phases: every member stores the version, then the leader commits it | Not built. A member that returns on an empty disk has lost the first phase, so connections must carry the version anyway, and that suffices. |
| Raise the connection version to 6 | Not built. 0.3.0 connects only to 5, so the number would have to change at the raise, and all connections would close at once under load. |
| Require the version when it is proposed | The proposal can be lost, and a node of 0.3.0 can then win the election, which the others refuse (`REQUIRE_EARLY`). |
| Filter Raft's gRPC traffic by build | Not built. Ratis's requests carry no build number. An old follower stores entries as opaque bytes, so its acknowledgements are true, and it must only never apply them. |
| Raise `node.owner` at the raise, so that a node can return to 0.3.0 on its own disk | Not built. Every local format would need a gate, and a durable write would have to precede the first new frame. |
| Start every new cluster at the latest version | A home that restarts empty during an upgrade would split its regions' old nodes from their new ones. The creation of the first index raises it instead, unless an old build is known. |
| Ignore a dead member after a timeout | A region that is cut off for six hours would be refused when it returns. The operator removes a dead member, and health warns until then. |

## Checks

The model holds in 19,071 states with four nodes and two restarts. Each of its six rules is needed.

On three processes with all roles, once each:

| case | result |
| --- | --- |
| A node returns to 0.3.0 on an empty disk before the raise | It recovers, and the version stays 0.3. |
| 0.3.0 starts on its old disk after the raise | Both sides log the mismatch. Its gateway answers 503, and the others serve. With the new build it catches up. |
| The raise commits while 0.3.0 is a Raft follower, forced by a planted `node.version` | It halts with `Raft entry has format version 4, expected 2 to 3`. With the new build it catches up. |
| One new node in a cluster of 0.2.0 | Both sides log the mismatch. Its gateway answers 503, and the others serve. |
| A full restart from 0.2.0 | All documents are there, and the version is 0.4. |
| A backup of 0.3.0 is restored on empty disks | The version rises to 0.4. |
| 0.3.0 restores a backup from after the raise | It refuses the store's format version 4. |

## Wrong guesses

- That `wire-schema.txt` protected the messages of 0.3.0. It had not been recorded at that release, and lacked 66 lines, among them `acceptsFragments`
  and `ordersCatalogChanges`. Deleting these would have passed `WireSchemaTest`, and sent every gateway of 0.3.0 to a handler that no longer exists. The file now
  comes from the jars of 0.3.0, less `knownFeatureVersions`, which is optional there, and the catalog changes as requests of their own.
- That a dialing node knows its peer's build. The answer to a handshake was empty, and 0.3.0 takes any text for a refusal. A node now names its build only to a dialer of 0.4.0 or later.

## Limits

- `node.version` is written on another thread, so that a slow disk delays no heartbeat. A node that crashes before that write requires the version
  again once it opens a stored catalog or hears from a peer. The model treats the write as atomic.
- 0.2.0 accepts a connection as 0.3.0 does, and is recognized only by its own handshake or gossip. A new log node in a cluster of 0.2.0 was
  refused, but resumed in Raft. If it is elected, the other nodes cannot reach the leader.
- `restore --verify-only` of 0.3.0 compares only checksums, and so passes a backup whose store it cannot open.
