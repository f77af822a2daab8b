# 265. A `DELETE /index` on an open connection to a paused gateway deletes the recreated index

**Found by:** a model that reproduced the limit of [156](156-abandoned-delete-at-paused-gateway.md) on real processes.

**How it showed:** As bug 156, but the connection stayed open, as a proxy may keep it after answering its client. The saved document was gone in the first run.

**Cause:** A change's arrival was the time at which the gateway read it. The pause counted neither toward its `timeout` nor in home's check for a younger index.

**Fix:** The gateway asks the kernel how long the connection has been without data (`TCP_INFO`), and dates the arrival back if that is 250 ms or more. Sent data counts too, so that a pipelined
change follows the response before it. The delete then gets 409, or 503 if its timeout has ended.

**Tests:** `HttpServerTest.measuresTheDelayOfARequestWhileTheIoThreadIsBlocked` covers only the measurement; the script `rebuild_late_delete_behind_proxy`.

**Cost:** One system call for each change.

**Limits:** It needs Netty's epoll transport. The kernel does not know of a delay before the last byte reached it: in a proxy, on a paused machine, or for a body beyond the receive buffer.
A change of an index that was not recreated still takes effect within its `timeout`. Writes and `_delete_by_query` are unchanged.

**Rejected:** Refusing every change that has waited. A garbage collection would then fail ordinary requests.
