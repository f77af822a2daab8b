# 282. A late `DELETE /index` destroys the recreated index

**Found by:** a model that tested the limits of [265](265-late-delete-behind-proxy.md) on real processes.

**How it showed:** A client gave up on a delete, repeated it, created the index again and saved 100 documents. The first delete then got 200, and all 100 were gone for good.

| variant | cause | fix |
| --- | --- | --- |
| It waited in a proxy | No node can see that delay. | Home keeps a deleted index, and can [restore it](../deleted-indexes.md). |
| It waited at a paused gateway, behind a pipelined `HEAD` | The delay counted from the last data in either direction, so the response to the `HEAD` reset it. | It counts from the last received data, and is measured when the request is decoded. |
| Likewise, before a pipelined request that came later (found by reading) | The kernel dates only the last bytes in a socket. | Such a change is dated to the start of the I/O thread's pause (`PauseDetector`). |
| It waited at a paused gateway while the other log nodes restarted | The leader took a creation before its first sample of commit times for old. | The time of that sample bounds the creation. An earlier request gets 409, and any later one passes, so old indexes stay deletable. |

**Options:** Bug 265 counted sent data so that a pipelined `PUT` and `DELETE` of one index work. Exempting every position up to the previous response would let a change of another index
excuse the late delete. The connection therefore remembers the position of each earlier change by index name. Dating every change to the start of a pause would fail requests that are sent just after it.

**Tests:** `CatalogChangeResendTest.refusesOnlyTheDeleteThatPrecedesALeadersKnowledgeOfTheIndex`, `HttpServerTest.measuresTheDelayOfAPipelinedRequestWhileTheIoThreadIsBlocked`,
`DocumentStoreTest.deletesOnlyTheDocumentsOfAPurgedIndex`, `DeletedIndexTest`, and two cases of `RebuildIT`.

**Cost:** Home's disk holds a deleted index for a day. Each HTTP I/O thread wakes ten times a second. The `timeout` of a pipelined change includes its wait behind earlier requests.

**Aliases.** An independent model tester of writes then showed that the restore omitted the aliases, so the shop still got 404. From cluster version 0.5, a deleted index keeps them, and a restore returns those whose names are free, with their
`is_write_index`. A leader of 0.4.0 would restore taken names too, hence the version. The test is `DeletedIndexTest.restoresTheAliasesWhoseNamesAreFree`. A uuid as a precondition was not built: the clients that send the late delete would not pass it.

**Limits:** Behind a proxy the delete still takes effect, and the index is unavailable until an operator restores it. Its change feed must start again. At cluster version 0.3 it is still lost.
