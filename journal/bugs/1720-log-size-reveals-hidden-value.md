# 1720. A `write` key and a `read` key read a hidden value from the compressed size of the log

**Found by** an independent model tester, on real processes.

**How it showed.** The `write` key set a visible field to a guess of a hidden value's prefix. A right guess made the record one byte shorter, and `GET /metrics` gave the log's exact size to the role `read`. 280 updates yielded seven digits of a phone number.
It needed a known beginning of the value, and ran only on an idle cluster.

**Cause.** Home logs the whole merged source, and `BlockCompressor` compresses hidden and chosen bytes together. So does a replica. By reading, the byte counts of the transport, `/_replication`, `_stats` and `_cat/shards` showed the same, as did the JVM's count of mapped files.
Health, `_cat/indices` and a rebuild's status have no byte count.

**Fix.** `ByteCountPolicy` gives such counts only to `admin` while an index, or a deleted one that can be restored, hides fields. It selects metrics by `_bytes` in their name, so it covers future ones. The size of an index that hides nothing stays exact.
The free disk space and the JVM's used memory are rounded down to two digits, for alerts. The one example alert that used a byte count no longer does ([1723](1723-no-leader-alert-at-default-interval.md)).

**Rejected**, by reasoning only.

| option | its limit |
| --- | --- |
| Round to a fixed unit | One update can pad the total to a boundary, and the next guess then crosses it or not. |
| Round at secret, random steps, or add noise | A repeated guess adds its byte each time, while the error stays one step. Steps of 1 MiB cost about a million batches per guess. That is slow but finite, and a guess of a whole value gains more. |
| Do not compress the put of a restricted update | The replicas' sizes remain, and the exact length of a hidden value would show. |

**Cost.** In such a cluster, dashboards with a `read` key lose their panels of traffic, queued bytes and log size, and the status page and `tidemark status` show no WAN traffic. In every cluster with keys, `/metrics` and `/_replication` fetch a read point for a key below `admin`, which adds up to a second if the region has none.
The last verdict then applies, and a gateway that has none yet omits the counts.

**Limits of the fix.** None of these has been shown to yield a value.

- The rounded values still have boundaries, 1 to 10% of the value apart.
- A gateway judges by its region's catalog. One that has not received the first hiding index yet still gives the counts, and its `/_replication` has those of other regions.
- Sizes also affect latencies, and where the log is split into frames and batches. Whoever can observe the network or a disk sees them too.

**Tests.** `ByteCountsIT`, and the script `security_log_size_reveals_hidden_value`. That took the metric for granted, and now counts its absence as a size of 0.
