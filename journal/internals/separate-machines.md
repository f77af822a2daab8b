# Benchmarks and faults on separate machines

`bin/host-driver` runs one host's part of a test. Run the same command on every host, with any tool for remote execution; a host that has no
part in a command ignores it. Every host gets the `admin` key, and faults delete data, so use machines and a cluster that you can lose.

## Set up

List the hosts in `run/hosts`, home first and the farthest region last. The role `bench` marks a load generator, of which each region needs one.

```
10.0.0.1 home log
10.0.0.2 home log
10.0.0.3 home log
10.0.0.4 home relay+index+gateway
...
10.0.1.9 au index
10.0.1.10 au bench
```

```sh
bin/host-driver run init --set channel.retention_bytes=1gb   # once; then copy the checkout and run/ to each host
driver() { bin/host-driver run "$THIS_HOST" /var/tidemark /var/log/tidemark "$@"; }
driver start
driver api /_bootstrap -XPOST --retry 8 --retry-connrefused   # at the first start only; all hosts but one get 409
driver bench load --listings 20000000 --shards 6 --replicas 3 --load-only
driver bench peak --listings 20000000 --skip-load --write-rate 30000 --search-rate 45000 --search-regions farthest
```

| command | effect |
| --- | --- |
| `start [DIRECTORY]`, `stop [SIGNAL]` | Starts or stops the node. It logs to `node.log`. `DIRECTORY` is an unpacked tarball or a built checkout, from which this start and later ones run. |
| `upgrade DIRECTORY START SECONDS [REGIONS]` | A [rolling upgrade](../../docs/deployment.md#upgrades) to that installation. From the Unix time `START`, each node has a slot of `SECONDS`, in the order of `hosts`. A node whose region is not green by the middle of its slot keeps running, and the command fails there. `REGIONS` is a pattern such as `home\|au`. It logs to `upgrade.log`. |
| `bench NAME OPTION...` | Runs this generator's process of [`bench`](../../docs/benchmark.md). The first generator gets the report in `NAME.txt`, and `NAME.csv`. |
| `api PATH [CURL_OPTION]...` | Calls a gateway of this host's region. |
| `cpu SECONDS` | Prints the machine's busy, idle and stolen cores. |
| `fault TARGET KIND SECONDS` | `TARGET` is a host or `leader`. `KIND` is `kill`, `pause`, `empty_disk` or `old_disk`. It logs to `faults.log`. |
| `campaign SEED START ROUNDS SECONDS` | From the Unix time `START`, each round injects a random fault of 2 to 20 s on one log node, mostly the leader, and on one other node of every region. A fault waits until its region is green, and is logged as skipped if its round ends first. |

Run [`tidemark audit --url`](../../docs/testing.md#the-audit) beside a campaign. Delay, link caps, partitions and power loss are up to the network and the hypervisor.
