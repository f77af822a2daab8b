# A region on pinned cores

`rig/scripts/pinned_region.py` runs one scaled-down region on one Linux machine, under the [standard workload](../../docs/benchmark.md)
and one event. Each index node has cores of its own, so its searches, writes and rebuild compete as they do on a host.
It needs Python 3.10, `taskset`, built jars, and 12 GB of disk for the default layout.

```sh
flags="--cores 0-9 --template /tmp/template --dir /tmp/run"
rig/scripts/pinned_region.py load $flags --build /opt/tidemark-0.1.0   # once, with the oldest build to compare
rig/scripts/pinned_region.py rebuild $flags --build /opt/tidemark-0.1.0
rig/scripts/pinned_region.py rebuild $flags                            # this checkout
```

Every run starts from a clone of the template, with hard links, so both directories must be on one file system.

| scenario | event, `--event-at` seconds after the warm-up |
| --- | --- |
| `steady` | None. Raise `--search-rate` for an overload. |
| `rebuild` | A rebuild to `--rebuild-shards`, or twice the shards, and another analyzer |
| `paused-copy` | The same rebuild. 10 s later, one index node is paused for `--pause` seconds. |
| `resumed-gateway` | One gateway is paused for `--pause` seconds, and then releases its writes at once. |

The default layout has three log nodes with the relays, two gateways, and two index nodes of three cores and 1.5 GB of heap, with
1.5 million listings in two shards and two copies. `--help` lists the options for the layout, the rates and the JVM.
Until the last 5 s of the warm-up, every process may use all of `--cores`, which shortens JIT compilation.

## The report

It has search p99, lag and failures for every 5 s, the main lines of `bench`, and, before and during the event, an index
node's cores by thread name and its JVM pauses. Its last line has the CPU time per search, in the search threads and in the gateways. The exit code is that of `bench`.

| file in `--dir` | contents |
| --- | --- |
| `bench.log`, `series.csv` | The whole report of `bench`, and its time series |
| `NODE.log`, `NODE.metrics` | Each node's log, and its metrics at the end |
| `index-N.gc`, `cpu.json` | Collections and safepoints; CPU seconds by thread name for every second |
