# The last external version

2027-01-09. **Decision:** an id keeps the last external version, and which write carried it, beside `_version`. External versions compete only with each other.

## Problem

With one number, a counter update consumed the database's next version ([285](bugs/285-update-consumes-external-version.md)), and a replayed upsert
outranked the delete after it ([286](bugs/286-replay-revives-listing.md)). Both left a sold listing on sale.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Protecting the database's versions | Updates that keep `_version`: two contents would share one version, and a request option would leave the default wrong. | A second number |
| Has an unversioned write followed? | Inferring it from `_version` > external version. After index 10, three updates and index 11, `_version` is 14 with no later update, and `external_gte` 11 must pass. | A stored origin |
| An equal delete under `external` | Passing after any unversioned write: index 10, update, delete 10 would succeed only because of the update. | Passing only if a delete carried that version |
| `_version` of a versioned write | The maximum of both numbers, which repeats a version with new content | At least one more than before |
| An id that never had an external version | `_version`, as for old data: three upserts would outrank the database's delete at version 2. | 0. The default rows of `load`, at version 0, still replace no such document. |
| Where it is kept | Only in the Raft entry and the store, which costs no WAN bytes. But `export` reads a region after home has lost both. | In the record, and so in every copy |
| Encoding | A new record format with a second number in every record | Three bits of the header byte, and the distance below `_version` only where they do not imply it. Two bits and three kinds remain for further fields and records. |
| Reading it for `export` | A new search option, which a region of 0.3.0 answers with 400. Adding it under `version: true`, which changes every client's hits. | A name in `stored_fields`, which 0.3.0 ignores |

## What no rule can give

In each row, two histories send home the same requests and need different results.

| requests | as a replay | otherwise | chosen |
| --- | --- | --- | --- |
| upsert, delete 5, upsert, delete 5 | Deleted | A relisting and a late duplicate: live | Deleted |
| update, index 5, update, index 5 | The content of the index operation | A new update and a retry: the updated content | The update stays |
| delete, index 5, delete, index 5 | Live | A moderator's delete and a retry: deleted | Deleted |

So "every replay converges" is false for a feed that mixes unversioned writes with later versioned index operations. `FeedReplayTest` states that exception
exactly, in `listAmbiguousActions`. The property for deletes has none. The first oracle assumed that a later unversioned index operation repairs the third row. A random feed refuted
that: under `allow_recreate: true` it gets 410.

Accepting the third row's index operation under `always` was considered. It would remove a documented protection: a retried versioned write never revives a deleted listing.

## The audit

Its model takes the rules of the cluster version at its start. On a cluster of 0.3, which may be upgraded meanwhile, it sends only external versions on which both rules agree.
The first guess, multiples of 2<sup>20</sup>, was not enough: a run repeated a delete's version after a create, which only 0.4 accepts. No such version is repeated now.

## The rules as one table

2027-01-10. The fixes of 285 and 286 each added an exception, and caused [977](bugs/977-load-null-row-deletes-document.md) and [968](bugs/968-retried-delete-removes-relisting.md).
So this table was written before the next change. `WriteRulesTest.VERSION_TABLE` is the same table, and is that test's oracle. It replaces the first row's choice above.

A column is the id's state and the write that carried its last external version. "yes" means that the versions admit the write; the other rules, such as `allow_recreate`, still apply.

| write | live, from its last write | live, updated since | live, deleted and recreated since | live, never versioned | deleted with a version | deleted without |
| --- | --- | --- | --- | --- | --- | --- |
| unversioned index, create, upsert | yes | yes | yes | yes | **410** | yes |
| unversioned delete | yes | yes | yes | yes | yes, and the column stays | yes |
| lower version | 409 | 409 | 409 | 409 | 409 | 409 |
| higher version, **also on an update** | yes | yes | yes | yes | yes | yes |
| equal `external` index or update | 409 | 409 | 409 | 409 | 409 | 409 |
| equal `external_gte` index | yes | 409 | 409 | 409 | 409 | 409 |
| equal `external` delete | 409 | 409 | **409** | yes | 409 | 409 |
| equal `external_gte` delete | yes | yes | **409** | yes | yes | yes |
| a default null row of `load`, at an equal version | yes | **409** | **409** | **409** | `noop` | `noop` |

Bold cells differ from 0.4.0. The 410 makes the two histories of "upsert, delete 5, upsert, delete 5" end alike: the second upsert is refused, whether it is a replay or a relisting. The third column
can then only arise from older data.

| question | rejected | chosen |
| --- | --- | --- |
| The retried delete | Only a 409 for it, as in 0.3.0: bug 286 returns, and a replayed upsert revives a sold listing. | Refusing the unversioned recreation too |
| Tombstones of 0.3.0, which all look versioned | A new origin code: every store, segment and export would get a new format. | The catalog records where cluster version 0.5 began (`exactVersionsSeqNo`). Only a later tombstone gives the 410, or [one that is provably of 0.4](bugs/1140-replayed-feed-revives-deleted-across-upgrade.md). |
| An unversioned delete of such a tombstone | Lifting the 410: a replay of "delete, upsert, delete 5" would revive the id. | It keeps the stored origin. |
| A null row of `load` | 409 for every equal delete at version 0: a database whose versions begin at 0 could not delete a listing after a counter update. | Version 0 with `if_max_seq_no`, which `load` always sends, yields to unversioned writes and leaves no version on the tombstone. |
| `external_gte` on an update | Passing an equal version, which repeats an increment. Refusing it, which drops a transaction's second update. | 400 |
| A versioned update that changes nothing | `noop`: its version would not be stored, so a late lower one would pass. | It is saved. |
| [285](bugs/285-update-consumes-external-version.md) | Letting every equal delete pass: "read version 5, delete with 6" would remove another client's version 6. | It passes only on a document from before `exactVersionsSeqNo`. |

An unversioned write still counts as new whenever it arrives, so the second and third rows above keep their results. Refusing it would refuse every counter beside a versioned feed. A feed can now
put its version on each kind of operation, and then has no such write.

### Documents of 0.3.0

Their stored version is *inexact*: 11 may be the database's 11, or its 10 and one update. These cells replace the table's for a document whose last put may be from before cluster version 0.4.

| write | unchanged since 0.3.0 | only unversioned attribute updates since | any other write since |
| --- | --- | --- | --- |
| equal `external` update or index | 409 | 409 | as above |
| equal `external` delete | yes | **yes** | as above |

The position of the last put identifies the second column, so no format changes. A versioned write to such a document is always a put, which makes its version exact.
An export marks a document of the first column as `N:earlier_put` with `_version` N, because `load` changes its position ([1602](bugs/1602-recovered-put-blocks-versioned-delete.md)).
Letting an equal index operation of another source pass was built and undone ([1554](bugs/1554-assignment-and-equal-version-overwrite.md)).
Storing version 10 at the first unversioned write was rejected: a retried index operation at 11 would undo that write, and an `external_gte` delete at 10 would remove version 11.
