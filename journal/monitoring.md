# Monitoring

2027-01-06. **Decision:** a gateway serves any node's metrics, and the status page reads only the public API.
[Compatibility](../docs/compatibility.md) has the current results of the REST tests.

## The problem

Only gateways have an HTTP port, so `/metrics` covered two of the three nodes of a default region. With separate roles it
showed no lag or watermark at all, because relays own those gauges. Rebuild progress had no metric.

## Scraping a node without a gateway

| option | verdict |
| --- | --- |
| An HTTP port on every node | One more port to configure, with TLS and keys, on log nodes too. |
| One response for a whole region, with a `node` label | The gateway must merge the metric families of several expositions. One paused node delays or fails the scrape, and `up` says nothing about nodes. |
| `/metrics?node=NAME`, and HTTP service discovery | Chosen. The gateway forwards text, each node has its own `up`, and discovery follows the membership. |

Prometheus 2.42 with the example configuration discovered and scraped all 15 nodes of five regions, and evaluated every rule.

The cost: a region is scraped through one address, which should be a load balancer.

The gauges about all regions exist on the leader only, and are removed when its term ends. Otherwise a former leader would
keep exporting `unreachable`. The lag alerts use the relays' own gauges, which still work while home is down.

## What the logs showed

A run of two regions with a killed leader and a 10 s cut wrote 162 lines in all, so there was no flood. But the cut region
logged only `Lost the connection to node`, three times: nothing said that it was behind, or current again. A rebuild appeared
only as `Shard 3-2-0 starts a backfill`, with no index name. `RegionStateLogger` and `ClusterReporter` now log those changes.

The first version logged every change of a region's unavailable nodes. On a loaded machine one late heartbeat then gave a
warning and its retraction 200 ms later, on each relay. A change must now last ten reports.

The log pattern already replaced control characters in a message, but Logback appends an exception's text unfiltered, and
exceptions quote ids and field names. Stack traces are now indented. `\p{Cntrl}` is also ASCII only, and missed U+0085 and
U+2028.

## The page

It has no framework and no build step, and reads only the public API. Lag history stays in the browser: the leader changes,
and Prometheus keeps the long history. The lag axis is logarithmic, so that one cut region does not flatten the others.

The first screenshot showed three faults: a tree of depth two was scaled until its labels were unreadable, two thirds of the
lag chart lay below 1 s and were empty, and one long field hid every other field of a hit.

## OpenSearch's REST tests

Run with only the index created on demand, 92 of 799 passed. Most failures were in a file's shared setup (one `ip` field
stops every `terms` test) or came from a search that names no index. The runner now omits such fields and names the only
written index, and 202 pass.

Omitting `refresh_interval: -1` as well was a mistake: those tests assert that a write is not yet visible, which is a race
against the next tick. They are expected failures instead.

The tests found that `/_all/_refresh` had no route. The Node bulk helper calls it for `refreshOnCompletion: true`.

The Java example first caught `OpenSearchException` to retry a 412, and passed because no run needed the retry. A direct test
showed that the client throws `ResponseException` for that status.
