# 192. Each unreadable segment header delayed a start by 30 s

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** Three headers of a relay's log were unreadable, and the node did not start in time.

**Cause.** The fix of bug 108 repeats a failed read for 30 s, one file after the other.

**Fix.** The headers are retried together, so each still gets its 30 s.

**Tests.** The script `raftsync_unreadable_headers_delay_start`. `SegmentLogTest.retriesUnreadableHeadersTogether` needs no timeout: each header fails until all have been tried.

**Cost.** The first 30 s remain: they keep a transient error from deleting records.
