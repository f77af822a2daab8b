# 292. One extreme value fails every search with a histogram

**Found by:** an independent model tester.

**How it showed:** With one price of 1e20, a `histogram` with interval 10 and `hard_bounds` from 0 to 99 got 400. So did one with `min_doc_count: 1`, and a
`date_histogram` over a timestamp in nanoseconds. Near 1e18, a histogram returned several buckets with one key.

**Cause:** A key was a count of intervals in a long, and its range was checked before the bounds. Dates beyond 2^60 ms were refused, to exclude overflows.

**Fix:** The bounds are checked first, and every value has a bucket.
- From 2^62 intervals on, `HistogramKeys` counts doubles instead. A gateway of 0.3.0 would misread such a key, so it needs cluster version 0.4.
- A date near either end of a long is shifted by whole calendar periods of 400 years, rounded, and shifted back.

**Tests:** `ExtremeHistogramTest`, which also covers `top_hits` and cached results, and compares dates with `java.time`.

**Cost:** Not measured; an ordinary value takes one range check, as before. Without bounds or `min_doc_count`, the empty buckets up to an extreme value still exceed the bucket
limit. An interval below 2^-62 can still get 400.

**Rejected:** The bits of the bucket's start as every key: that changes the ordinary keys, which nodes of 0.3.0 exchange.
