# 156. An abandoned `DELETE /index` at a paused gateway deletes the recreated index

**Found by:** a model tester of the fix of bug 2, as a lead. Ten rounds had shown no loss.

**How it showed:** A client gave up a delete at a paused gateway, repeated it elsewhere, created the index again and saved a document.
With searches of 150 other connections waiting at that gateway, the index was gone in the first round.

**Cause:** The gateway reads the request in one poll of its sockets, and the close only in the next. The round trip for the leader's timestamp
runs on other threads, and ends first if the I/O thread has a backlog. The earlier rounds had none.

**Fix:** After it has noted a change's arrival, the gateway waits for the next poll, and sends the change only if the connection is still
open (`RestRequest.confirmConnection`). `_delete_by_query` does the same between reading its snapshot and deleting; that case was not reproduced.

**Tests:** `HttpServerTest.confirmsOnlyAConnectionWithoutAnUnreadClose`; the script `rebuild_abandoned_delete_at_paused_gateway`.

**Cost:** At least 1 ms for each change and each page. A client that closes its connection right after sending a change no longer has it executed.

## Writes of documents

**Found by:** an independent model tester of writes.

**How it showed:** An index operation, a bulk and a `_delete_by_query` with `timeout=1s` waited 5 s at a paused gateway. They then reopened two sold listings, and deleted a new one.

**Cause:** A write's `timeout` began when the gateway sent it. Only administrative changes used the time of arrival.

**Fix:** After a pause, a write is dated by the kernel too. A body over 32 KiB, or one before a pipelined request, is dated to the start of the pause, because the kernel dates only the last bytes, and those may have waited at the client. The deadline is
absolute from there on, through coalescing and resends, and a bulk's next part starts its `timeout` no later than the previous one's ends. A write that has waited 250 ms is sent only if its connection is still open.
A write by query gets 429 if its snapshot is later than its `timeout`; its writes are conditional on that snapshot.

**Tests:** `HttpServerTest.measuresTheDelayOfAWriteWhileTheIoThreadIsBlocked`, `DeleteByQueryTest.executesNoWriteThatHasWaitedLongerThanItsTimeout`, `WriteForwarderTest.addsNoPauseToTheTimeoutOfABulksNextPart`.

**Cost:** A large write that is sent within a second after a pause loses the pause from its `timeout`. A pipelined write loses its wait. A long bulk takes 1 ms more for each part. Not measured.

**Limits:** No node can see a delay in a proxy. For a write that has reached home, see [1010](1010-abandoned-bulk-revives-deleted.md).
