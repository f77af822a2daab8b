# Details of the formats

## The cluster version

The catalog holds one committed `ClusterVersion`. A format, message or behaviour that the previous release would misread or drop is used only
if the feature's predicate in that enum holds, so [upgrades can roll](../../docs/deployment.md#upgrades).

| version | build number in the handshake | format of the store, and of a Raft entry with a catalog |
| --- | --- | --- |
| 0.3, also of a catalog that names none | 1 | 3 |
| 0.4 | 2 | 4 |
| 0.5 | 3 | 5 |
| 0.6 | 4 | 6 |

The leader raises a stored version to 0.5 at once. It raises it further in three cases (`MemberVersions`), and never lowers it:

- Every member that is not drained has announced a build that has the version.
- A cluster without indexes creates one, and no member has announced an earlier build.
- Some node already requires the version, as after the restore of an earlier backup.

The leader's knowledge can be stale, so safety does not depend on it. `models/cluster_version.pml` checks these rules:

- A node *requires* the highest version that it knows to be committed, and stores that in `node.version`. It announces a higher one on each connection
  before the next frame, and exchanges no frame with an earlier build (`VersionGate`). Release 0.2.0 has build number 0, and is always refused.
- Raft has its own connections. An earlier build halts at the format of the entry that raises the version, and refuses a store or backup after it.
- An earlier build refuses a data directory that this build has opened.

From version 0.4 on, an index in the catalog has `writtenPaths` and `changes.definitionSeqNo`, and a commit's state has the `definitionSeqNo` of its tick. If absent, they mean every path and 0.

## Optional fields of a document

A record, a metadata row and a Lucene `_source` value each begin with a header byte. Bits 0 to 2 hold its kind or version, and bits 3 to 5 a code for the
[last external version](../../docs/writes.md#external-versions) (`ExternalVersionCodec`). In a record, bit 6 marks that the distance to its `contentSeqNo` follows, and bit 7 a put that `load` has written. A reader refuses any other bit. In `buffered.records`, the sign bit
of a document's version marks such a byte.  Before cluster version 0.4, the code was 0.

| code | the last external version | further bytes |
| --- | --- | --- |
| 0 | `_version`, from the last write | None |
| 1 | None | None |
| 2 to 6 | From the last write, an earlier put, an earlier delete, a lost delete (from 0.5), an inexact put (from 0.6) | Its distance below `_version`: one byte up to 127 |

From cluster version 0.4 on, an attribute update is a record of kind 5, and a metadata row of type 3. Both have the distance to `contentSeqNo` and a patch
(`AttributePatchCodec`): for each field its name, its rank among the source's scalar values, its JSON literal, and which dots of the name are inside a key, if any is. A backfill chunk has only
puts, with their patches applied, and deletes.

## Limits of the indexing versions

Home holds every new write to the newest limits. A replica applies only those of the generation's version. Version 1 had none, but a document
beyond 16,000,000 tokens, or 16 Mi characters from a character filter, could exhaust the heap. A replica omits each field of it that exceeds an
equal share of those tokens, or those characters, and indexes the others.

The earlier releases treated such documents differently. A replica therefore reads every document of a version 1 commit that lacks
`uniform_limits` in its Lucene user data, and indexes the affected ones again before it uses the commit.

Steps never decide what a replica indexes. Until a region has switched, a stored document fails a rebuild beyond 500,000,000 steps, and 250,000 more
for each of its bytes, up to 25,000,000,000.

## Built segments

From cluster version 0.6, a [rebuild](../one-pass-builder.md) writes segments in the same formats as a merge, with these differences:

- The fields are divided among up to four sets of postings files. A linked set may also hold fields that the segment no longer has, which release 0.5.0 cannot open.
- A linked segment has the Lucene id of the old one, and the attribute `Tidemark.contentId`, which tells them apart.
- An update entry may lack the doc values of its attributes, because the segment's own include them.
- The commit's user data may have `unindexed_document_error`.

## Definitions in several formats

`Catalog.writeHold` raises no version. 

`IndexMetadata.changes` raises no version. Release 0.2.0 drops it, after which `load` compares only the values of aliases and settings.
Nor do `Rebuild.missedGenerations` and `Fallback.previousGenerationNumber`, without which a later rebuild can discard a region's pending rollback.

Apart from those components, whose loss an older build tolerates, some definitions are part of several formats:

| a change to | raises the version of |
| --- | --- |
| `Catalog`, or a record in it | The cluster |
| `Topology` | The cluster, and `local.json` |
| `HashRange.hashId` | The store, `commit.state`, and the connection |
| A message or a record that the previous release would misread | The cluster |

For a new cluster version, add a constant to `ClusterVersion`. The handshake, `Catalog.FORMAT_VERSION` and the version of `node.owner` follow from it.
Always read the new form, and write it only if the feature's predicate in that enum holds. `ClusterVersion.MINIMUM` is the oldest build that may run beside this one.

A message's id is its simple class name. `WireSchemaTest` fails if an id, a component or an enum constant in
`cli/src/test/resources/wire-schema.txt` disappears or changes its type. A node ignores components that it does not know, and
rejects an unknown request unexecuted. A constant that only the previous release reads is a method with `@JsonProperty`. Record the schema at each release with `-Dwire.schema.update=true`.

## The mixed cluster

`MembershipIT` starts two regions on the previous release, and replaces the nodes one at a time with the current build, under writes
and searches of which none may fail. It rebuilds an index while both builds run, and checks that the cluster version rises after the last node, and that
the previous release is then refused. `.ci/previous-release` names the commit; set it
at each release.

```sh
export TIDEMARK_PREVIOUS_HOME=$PWD/.cache/previous-release   # or an unpacked tarball
.ci/build-previous-release "$TIDEMARK_PREVIOUS_HOME"
mvn -pl cli -am verify -Dtest=NONE -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=MembershipIT
```

Without the variable, the test says so and starts from the current build. `bin/test` sets it if the checkout has the commit.

## The stored cluster

`StoredClusterIT` starts three nodes on the files of each archive in `cli/src/test/resources`: `stored-cluster.zip` from 0.1.0,
`stored-cluster-0.2.0.zip` and `stored-cluster-0.3.0.zip` from those releases, and `stored-cluster-N.zip` from the first build with version N of `node.owner`.
They are those of a killed cluster, with a backup: documents of the main field types, tombstones, a source dictionary, a second
generation, and writes that only the logs hold. The test compares every document, restores the backup, and fails if a node
replaces a file from its peers. `stored-cluster-0.3.0-2.zip` adds the components that raised no version: write receipts, `IndexMetadata.changes`,
and, in the backup of a second cluster, a missed rollback and an interrupted cutover. `stored-cluster-4.zip` adds external versions and a deleted index. The two archives `stored-cluster-0.5.0-2*` are from the released build of 0.5.0, and the other two of that version from an earlier one.

`stored-cluster-0.6.0.zip` adds catalog format 6, built segments, linked postings files, the origin `inexact_put`, and `pausedRegions` in the backup of the second cluster.
Only it has a `strictGenerationNumber` other than 0. The value depends on whether the writer's later rebuild begins before the leader releases the retained generation.
No archive has `rangeMarks` in `commit.state`, a directory `index/partitions-*`, or `unindexed_document_error`: the writer kills no node during a build.

The catalog holds the ports, so it needs ports 9728 to 9736 on loopback.

If it fails, a change has made existing files unreadable. Make the change read them, and never replace a released archive. For a new format, add a name to the
test, make it `StoredCluster.CURRENT_ARCHIVE`, and write it:

```sh
mvn -pl cli -am verify -Dtest=NONE -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=StoredClusterWriter
```
