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

**Limits:** A gateway cannot tell that a request is abandoned while its connection stays open, as behind some proxies. An abandoned write of a
document is still executed, since its outcome is unknown to its client.
