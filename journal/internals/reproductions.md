# Reproduction scripts

`rig/scripts/repro` has scripts that show [known bugs](../bugs/README.md) on real processes; [Java tests have replaced others](../replaced-scripts.md). A script starts its
own cluster, and exits with 1 while its bug shows, with 0 once it does not, and with 2 if its setup fails. `--control` omits the
trigger, and the docstring names further variants.

```sh
rig/scripts/repro/run_all.py --quick       # those in quick.txt, as bin/test does; they need no root
rig/scripts/repro/run_all.py 8 21-25       # by bug number
rig/scripts/repro/run_all.py               # all: about 350 scripts, with one job per five cores
KEEP_CLUSTER=1 python3 -B rig/scripts/repro/operator_reseed_promotes_canary.py   # keeps the nodes' logs
```

| verdict | meaning | fails the run |
| --- | --- | --- |
| `pass` | A fixed bug does not show. | no |
| `xfail` | An open bug shows, as expected. | no |
| `xpass` | An open bug did not show. It may be a race. | no |
| `FAIL` | A fixed bug shows. | yes |
| `ERROR` | The setup failed, or the script took over 15 minutes. | yes |

| some scripts need | from |
| --- | --- |
| Root, for their own loop volumes, tmpfs and network namespaces | |
| `nft`, `mkfs.xfs`, `jq`, `strace`, libfaketime, `chromium`, PostgreSQL | `apt-get install nftables xfsprogs jq strace faketime chromium postgresql` |
| `prometheus`, or its path in `PROMETHEUS` | Debian's package, unpacked as in `.ci/run` |
| `TIDEMARK_OPENSEARCH_HOME` | `.ci/install-opensearch DIRECTORY` |
| `TIDEMARK_PREVIOUS_HOME` | A checkout of the release that the script names: 0.1.0 (`d27396d`), 0.2.0 (`67681933`), 0.3.0 (`00d47870`) or 0.4.0 (`703c4d5d`). Run `mvn -q verify -Dmaven.test.skip=true` there and here. `TIDEMARK_FIRST_HOME` is 0.1.0 in a script that needs both. The runner sets them from one `--release VERSION DIRECTORY` for each, if the docstring has `TIDEMARK_PREVIOUS_HOME (VERSION)`. |

`quick.txt` has six scripts that kill nodes, cut off a region or restore home. On 32 cores they run at once.
A script belongs there only if it needs no root, judges no lag, and passes on overloaded cores.

A script that restores home must not wait for green, because health is red until the write hold ends: see `wait_for_green_but_for_hold`. One that needs
a rebuild must check that it began, because many changes apply in place: see `add_field`.

Scripts that judge lag or need a write rate need cores of their own. End a script with SIGTERM, never SIGKILL, so that it thaws and unmounts its volumes.

## Campaigns

| file | what it does |
| --- | --- |
| `five_region_campaign.py` | Over 100 random faults in five regions at once, beside `bench` and the audit, with the limit of 3 s |
| `five_region_slow_campaign.py` | The same with slow CPUs, slow disks and kills, while the links to home lose 0.1 or 1% of their packets |
| `history_recorder.py`, `history_checker.py` | Record clients under random faults, and check the record against the promises |
| `partition_campaign.py` | The same clients under random cuts between any two nodes |
| `operator_recovery_campaign.py SEED PROCEDURES` | Random writes and catalog changes before each of the listed recoveries, compared with a model. [Results](../catalog-recovery.md#runs-against-a-model) |
| `library_power_loss_campaign.py SEED SECONDS` | Random power losses under writes, on loop volumes |
| `logfaults_file_error_campaign.py [SEED]` | I/O errors at each kind of file operation on the log nodes |
| `core_*_campaign.py` | Checked runs with catalog changes, large segments or large sources |
| `feed_campaign.py SEED SECONDS FAULTS` | Consumers of the change feed and the PostgreSQL feed under the listed faults |
| `feed_campaign_consumer_kills.py SEED SECONDS FAULTS` | The same with TLS, rolling upgrades, moves of home and added regions; `tidemark changes` and its SQLite consumer get SIGKILL. [Results](../change-feed.md#the-campaign-with-consumer-kills) |
