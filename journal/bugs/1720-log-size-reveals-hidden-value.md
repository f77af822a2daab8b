# 1720. A `write` key and a `read` key read a hidden value from the compressed size of the log (open)

**Found by** an independent model tester, on real processes.

**How it shows.** The `write` key sets a visible field to a guess of a hidden value's prefix. A right guess makes the record one byte shorter, and `GET /metrics` gives the log's exact size to the role `read`. 280 updates yield seven digits of a phone number.
It needs a known beginning of the value, and ran only on an idle cluster.

**Cause.** Home logs the whole merged source, and `BlockCompressor` compresses hidden and chosen bytes together. By reading, the byte counts of the transport, of `/_replication`, `_stats` and `_cat` show the same.

**Open.** No fix has been built, for lack of time. The options:

| option | its limit |
| --- | --- |
| Round byte counts for keys below `admin` | A writer can steer the total to a boundary, so it only takes more updates. |
| Give byte counts only to `admin` while an index hides fields | Monitoring with a `read` key loses them. |
| Do not compress the put of a restricted update | The replicas' sizes remain, and the exact length of a hidden value would show. |

**Test.** `security_log_size_reveals_hidden_value`, which is expected to fail.
