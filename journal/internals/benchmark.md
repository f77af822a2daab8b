# The method of `bench`

`bin/tidemark bench` runs the standard workload through the HTTP API, measures lag and latency, and checks the answers.
It prints a table and one JSON line, and exits with 1 if a check fails. Progress goes to standard error.

```sh
bin/tidemark local up --dir /tmp/cluster
bin/tidemark bench --dir /tmp/cluster --listings 1000000 --write-rate 5000 --search-rate 500 --duration 60s
```

[`bin/tidemark compare`](../../docs/benchmark.md#beside-opensearch) runs it against Tidemark and OpenSearch side by side.

## The workload

| part | definition |
| --- | --- |
| Listings | About 900 bytes of JSON: title (5-10 words), description (60-110 words), category (1,500), brand, condition, seller, price, creation date, location. Words are Zipf(1.0) over 200,000; 30% follow a ranking of the listing's category. The index is sorted by creation date. |
| Writes | 15% create, 20% edit, 50% price change (`_update`), 15% delete. Edits and price changes choose a live listing by Zipf(0.9) rank. A delete chooses uniformly, and the next create takes its rank. |
| Requests | A tenth of the writes are single requests. The rest go in bulks of 100; under 11,000 writes/s bulks are smaller, so that there are about 100 a second. |
| Searches | 24 hits with `_source` and default hit counting. 45% two words with a category or price filter, by score; 20% one word by date; 20% category by date; 10% word and price range by price; 5% word with a brand facet. |
| Words | Matched on `title`. They come from the titles of random listings, less the 100 most frequent. |
| Repetition | Half of the searches come by Zipf(1.0) rank from a pool of a million, divided among the classes. The others have a random price or date range and never repeat. |
| Regions | Home gets 10% of the searches, the others share the rest. With `--search-regions`, the named regions share all of `--search-rate` in that proportion. |

## The marketplace mix

`--workload marketplace` keeps the listings, writes, hit count and repetition, and replaces the searches. *Text* is a `multi_match` of one to four
words of one title (30, 40, 20 and 10%) on `title^3` and `description`, as `best_fields` or `cross_fields`. Where the table does not say,
half of the texts use `and`, a quarter `or`, and a quarter `minimum_should_match: 75%`. Each search has zero to three further filters: `terms` on
condition or brand, a price or date range, or a `must_not` of up to 20 sellers. One that never repeats has at least the range.

| class | share | search |
| --- | --- | --- |
| `text_and` | 25% | Text with `and`, by score |
| `text_or` | 15% | Text with `or` or `minimum_should_match`, by score |
| `function_score` | 15% | Text with a decay on the date, a filtered weight and a `field_value_factor` |
| `text_sorted` | 10% | Text by date or by price |
| `geo` | 10% | Text or a category within 10 to 200 km, by date or by distance |
| `browse` | 15% | A category or two to five brands, by date or by price, on pages 1 to 5 |
| `facets` | 10% | Text or a category with brand, condition and price facets; half with `post_filter` and a `filter` aggregation |

## Increments

`--increment-rate N` adds N [scripted increments](../../docs/writes.md#scripts-and-increments) of `views` a second, in bulks of 100, with the Zipf ranks of the edits.

- Listings are created with `views: 0`. An edit becomes an `_update` of all other fields, so that it keeps the count.
- A fifth of the searches of each class use `views`, in equal parts as the sort, as a filter (at least 2), and as a `field_value_factor` added to the score.
- `hit_state`, `sampled_write` and `final_state` require the exact sum at the watermark. In a region that is over a million increments of one process behind, they
  check only its upper bound. `_version` is checked only at the end.
- Lag is measured on the other writes, which share one order with the increments. CPU time and WAN bytes per write count both.
- Give the flag to the load and to every run on it. `--increment-rate 0` has the same listings and searches, as a baseline.

## Method

- **Open loop.** Arrivals are Poisson, and no request waits for an earlier one. Latency and lag start at the
  *scheduled* time, so a stall in the cluster or the generator can only raise them. `generator delay` is the time from
  the schedule to the write to the socket; it is included in every figure. It includes up to 0.4 ms
  by which requests are sent in groups, and any wait for a connection: each I/O thread opens at most 33 connections to a
  gateway at once, and then 25 a second. After a stall the backlog therefore waits in the generator; see [Overload](#overload).
- **Gateways** are chosen by the fewest outstanding requests of the process, as a load balancer would.
- **Lag** is taken for every saved write in every region. A probe searches each region every 10 ms, alternating between
  gateways. A write's lag ends when the first response arrives whose watermark covers its `_seq_no`. Polling and the
  probe's own latency therefore add to lag, on average 5 ms plus one search. `acknowledged lag` ends at the same time, but starts when the writer
  has the response, and is at least 0.
- **Warm-up.** The rate rises during its first half. Answers are checked throughout, but failures and lag in the warm-up
  are reported apart and are no violation.
- **Histograms** have two significant digits and report the upper edge of a bucket, up to 0.8% too high.
- **Only saved writes count.** A price change to the same price, and a write that a create or delete of its listing
  overtook, are reported as `unchanged_writes`.

## Overload

The latency rows count every answer under its scheduled second, however late, so their `per s` equals the offered rate until requests fail.
`goodput` divides the scheduled requests into those answered within `--client-timeout` of the schedule, late ones and failed ones, for writes, increments
and each search class. `lowest_class_ratio` exposes a cluster that sheds one class. To weight the classes by CPU time, measure each with `--search-phases`.

| flag | effect on the measured requests; probes and samples keep the default pool |
| --- | --- |
| None | A request waits up to 30 s for a connection and its answer. `sent_late` counts those that left over 100 ms late. |
| `--send-timeout TIME` | A request without a connection at this time after its schedule fails as `not_sent`. |
| `--reconnect` | A request without an idle connection opens one at once, up to `--max-connections` per gateway, and closes it at `--client-timeout`. |
| `--retries N` | Repeats at once, each time with a whole timeout: a search after any connection failure, 412, 429 or 502 to 504; a write only if it was not sent, or got 429 as a whole. A repeated write of unknown outcome could be saved twice, which the checks cannot model. |

The last attempt decides a request's outcome, and its latency still starts at the schedule. So an answer after a timeout is late, never goodput.
With `--send-timeout` or `--reconnect`, latency and lag omit the failed requests, and are not comparable with a run without them.
The journal has the [reasons and a measurement](../bench-overload.md).

## Lag by stage

For 2,000 writes a second, bench divides the lag in each region into six consecutive stages. One write's stages add up to
its lag; their percentiles do not, since different writes are the slowest in each. The relays' times come from
[`/_metrics/ticks`](../../docs/monitoring.md).

| stage | ends when |
| --- | --- |
| `acknowledgement` | The writer has the response. |
| `tick` | A relay of the home region has synced the next tick. |
| `wan` | A relay of this region has synced it. |
| `apply` | Every shard has reported a reader that covers it. |
| `read_point` | A majority of the relays has made it the read point. |
| `probe` | A probe has received that watermark. |

## Plots

```sh
bin/tidemark bench --dir /tmp/cluster --duration 2m --kill leader@60s --csv run.csv
bin/tidemark plot run.csv --title "Leader killed" --mark "60=kill -9" > run.svg
```

The plot has each second's maximum lag in every region, search latency, and the request rates.

## Checks

| name | violation |
| --- | --- |
| `failed_request` | Any request fails, without `--allow-failures`, `--kill`, `--send-timeout` or `--reconnect`. |
| `write_result` | A write to a listing that must exist gets 404, 409 or 410. |
| `max_lag` | A saved write takes longer than `--max-lag` to reach a region, or never does. |
| `watermark_order`, `generation_order` | A response has a lower value than one that ended before it started, through any gateway of the region. Each process checks its own requests. |
| `stale_label` | `stale` contradicts `lag_ms` and `--stale-after`. |
| `lag_bound` | A probe's watermark lacks a write that was acknowledged more than `lag_ms` before the probe was sent. |
| `hit_query` | A hit does not match the query, is duplicated or out of order, or hits or facet counts contradict the total. |
| `hit_state` | A hit's source is not the listing's exact state at the response's watermark. |
| `sampled_write` | Five times a second, each region is searched for the ids of 20 recent writes. A version, a source or an absence is not the exact state at the watermark. |
| `final_state` | After the run, a region's count, or any listing's version or source, differs from what was saved. |
| `event` | A rebuild, cut or kill fails. |

A write of unknown outcome may or may not have taken effect. It may also still be queued when the run ends, so bench reads
the affected listings at home until none has changed for 2 s, or for as long as the slowest acknowledgement took. Every
region must then agree with home. A write that takes effect even later causes `final_state` violations; after any
violation, bench prints how many listings such writes changed during the comparison. The checks do not detect a search that omits a matching listing from both its hits and its total.

## Flags

Times are written as `500ms`, `30s` or `5m`. The times of events count from the end of the warm-up.

| flag | default | meaning |
| --- | --- | --- |
| `--dir DIR`, `--endpoints FILE`, or `--url REGION=URL[,URL]`... | | The target: a local cluster, a file like its `endpoints.json`, or URLs with home first and the farthest region last. |
| `--index`, `--listings`, `--shards`, `--replicas` | `listings`, 100000, 2, the cluster's | The index. `--index-setting KEY=VALUE` adds a setting. |
| `--replace-index` | | Deletes an existing index. Without it, bench refuses to load into one. |
| `--load-only`, `--skip-load`, `--state FILE` | | See [Several runs on one load](#several-runs-on-one-load). |
| `--generated-store` | | Loads by a rebuild from a [generated store](../generated-store.md). |
| `--client-timeout`, `--send-timeout`, `--reconnect`, `--retries`, `--max-connections` | `1s`, none, off; 3 and 15000 with `--reconnect`, else 0 and 2048 | See [Overload](#overload). |
| `--seed`, `--traffic-seed` | 1, `--seed` | The listings and the query pool; the requests. With `--skip-load` the traffic seed is random. Both are in the report. |
| `--write-rate`, `--search-rate` | 2000, 300 | Per second, over all processes. Either may be 0. |
| `--increment-rate N` | | See [Increments](#increments). |
| `--workload` | `standard` | Or `marketplace`. |
| `--search-regions R,...` | all | `farthest` names the region with the longest round trip. |
| `--search-phases MIX:TIME,...` | | Consecutive phases with other searches: `none`, `mix`, `unique` (those that never repeat), `marketplace/mix`, `marketplace/unique`, or `CLASS/mix` and `CLASS/unique`, as in `none:5s,word_by_date/unique:5s`. One class runs at no more than five times its standard rate. `MIX@RATIO` scales the rate, as in `mix@0.1:20s`. |
| `--skip-probes` | | No lag probes and no sampled writes, so that the CPU time is that of the load alone. |
| `--warm-up`, `--duration` | `10s`, `30s` | Whole seconds. |
| `--max-lag`, `--stale-after` | `3s`, `60s` | The lag limit; the cluster's `stale_after`. |
| `--allow-failures` | | For runs with faults that you inject. |
| `--check-ratio`, `--compare-ratio` | 0.1, 1 | The share of searches whose bodies are checked, and of listings compared at the end. |
| `--settle-timeout` | `2m` | The longest wait for other processes, for progress of the load or a rebuild, and for regions after the run. |
| `--batch-writers N` | 0 | Unthrottled writers that overwrite up to 100,000 listings in the temporary index `NAME-batch`, and wait 0.5 s after a refusal. With `--batch-size` (200) and `--batch-at TIME` (halfway through the warm-up). See `batch_writes` and `delete_lag` in the report. |
| `--rebuild-at TIME` | | With `--rebuild-shards` (one more), `--rebuild-mappings FILE` (descriptions get the `english` analyzer) and `--rebuild-source` (`auto`). |
| `--outage-at TIME` | | With `--outage-duration` (`10s`) and `--outage-region` (`farthest`). Bench cuts a local cluster itself; elsewhere, make the cut yourself when it prints that the outage starts. |
| `--kill NODE@TIME`... | | On a local cluster: `leader`, `relay` or `index` (of the farthest region), or a node's name. It restarts after `--restart-after` (`5s`). |
| `--cpu-pid NAME=PID`... | | Also reports the CPU time of a process on this machine. |
| `--csv FILE` | | One row per second: rates, goodput, failures, latency, lag per region and stage, WAN bytes and cores. |
| `--opensearch` | | The same documents, mapping and requests against OpenSearch. Lag is that of ten creates a second, searched for by id every 10 ms. Only `failed_request`, `write_result`, `hit_query` and `final_state` apply. |

In an outage, `--max-lag` does not apply to the cut region's writes from `--max-lag` before the cut until the region has
caught up. It has caught up when a probe sees every write acknowledged more than `--max-lag` earlier, and every write
acknowledged before the reconnection.

## Several runs on one load

A run changes the listings, and the checks must know how. `--state` saves that, for the next run to start from:

```sh
bin/tidemark bench --dir /tmp/cluster --listings 2000000 --state /tmp/listings.state --load-only
bin/tidemark bench --dir /tmp/cluster --listings 2000000 --state /tmp/listings.state --skip-load --write-rate 10000
```

The state is also saved when a run ends early through Ctrl-C, SIGTERM or the loss of another bench process. Each writing
process needs a file of its own. Rates, durations and events may differ between runs; the number of writers may not.

| to measure | add |
| --- | --- |
| A rebuild from home | `--rebuild-at 60s --rebuild-source home --rebuild-shards 12` |
| A second rebuild, from local data | `--rebuild-at 60s --rebuild-source local --rebuild-shards 8 --rebuild-mappings FILE` |
| A fault that you inject | `--allow-failures --max-lag 2s`; see `max_write_gap_ms` and `failures` |
| An outage | `--outage-at 60s --outage-duration 15m --duration 25m` |
| The write ceiling | `--write-rate 100000 --search-rate 0` |

## Several machines

Start one or more processes in each region, with the same flags apart from `--process`, `--region` and `--roles`:

```sh
flags="--endpoints endpoints.json --listings 20000000 --shards 8 --write-rate 30000 --search-rate 4500 \
  --search-regions farthest --duration 5m --processes 5 --coordinator bench0:7700"
bin/tidemark bench $flags --process 0 --region us-east   # on bench0: writes, and probes home
bin/tidemark bench $flags --process 1 --region us-west   # probes; likewise eu and ap
bin/tidemark bench $flags --process 4 --region au        # probes and searches
```

Processes in the home region divide the ids and the write rate. Those in a searched region divide its searches, and the
first in each region probes it and compares it at the end. `--roles write,search,probe` restricts a process. All start
together, and process 0 prints the merged report, with the rebuild's times. Its `--coordinator` port has no
authentication; use a private network.

Probe times are converted to the writer's clock. Each process estimates its offset from process 0 as NTP does, before
and after the run, and interpolates between the two. The error is half the difference between the delays of the two
directions, so it vanishes on a symmetric path. `clock_error_bound_ms` is the worst case, half the longest round trip.

A writer needs about 45 bytes of heap per write of the run, and up to 50 for each listing that any run has written or incremented. Other listings take none.
Set `TIDEMARK_JAVA_OPTS=-Xmx4g` for up to 40 million writes.

## The JSON line

A *distribution* has `count`, `per_s`, `p50_ms`, `p90_ms`, `p99_ms`, `p999_ms` and `max_ms`. Empty ones are left out.

| key | content |
| --- | --- |
| `workload`, `load` | The main flags; the time until every region counted all listings. |
| `lag.by_region.*`, `lag.worst` | Distributions; the highest value of any region at each percentile. |
| `acknowledged_lag` | As `lag`, from the acknowledgement. |
| `goodput` | `writes`, `increments`, `searches.all` and `searches.by_class.*`, each with `offered_per_s`, `in_time_per_s`, `in_time_ratio`, `late_per_s`, `failed_per_s`, and `p50_ms` and `p99_ms` of those in time. Also `searches.lowest_class_ratio`, and `retries` or `sent_late` by kind. |
| `lag_stages.REGION.*` | Distributions, by stage. |
| `max_write_gap_ms` | The longest time in which no saved write was acknowledged. |
| `phases.MIX` | Without each phase's first second: the distributions `searches`, `lag` and `acknowledged_lag`, `goodput`, and `us_per_search` by roles, beyond the CPU use of the nearest `none` phases. |
| `writes`, `increments` | The distributions of acknowledgement latency over saved writes, and over saved increments. |
| `searches` | Distributions: `all`, `repeated`, `unique`, `by_class.*`, `by_region.*`. |
| `generator_delay` | Distributions: `write`, `increment`, `search`, `probe`. |
| `failures`, `warm_up` | Counts by kind and status, such as `write/429`, `search/no_response` or `probe/not_sent`. |
| `cpu.*` | By the roles of a process: `cores`, and all of that CPU time divided by writes (`us_per_write`) and by searches (`us_per_search`). To attribute it, use `local up --separate-roles` and set one rate to 0. |
| `wan.*` | `live_bytes`, `bulk_bytes` and `live_bytes_per_write`, from `/_replication`. They are approximate in a run in which a relay restarts. |
| `rebuild` | `seconds`, `seconds_by_region`, `ended_under_load`, and `lag`, `searches` and `searches_before` for its duration. |
| `outage` | `catch_up_s`, and the `lag` of the exempt writes. |
| `checks.*`, `violations` | How often each check ran and failed; the sum of failures. |
