#!/usr/bin/env bash
# churn.sh CHECKOUT OUTPUT_DIRECTORY: an hour of marketplace searches and standard writes on one region of three nodes.
# samples.csv gets the nodes' disk and memory every minute; bench.csv has the CPU and the lag of every second.
set -euo pipefail
cli=$1/bin/tidemark output_directory=$2 cluster_directory=$2/cluster
mkdir -p "$output_directory"
"$cli" local up --dir "$cluster_directory" --regions 1 --replicas 0 --heap 1g --first-port 29000 \
  --set channel.retention_bytes=64mb --set raft.retention_bytes=64mb
trap 'kill $sampler_pid; "$cli" local down --dir "$cluster_directory"' EXIT
while sleep 60; do
  sum_megabytes() { find "$cluster_directory" -mindepth 2 -maxdepth 3 -type d -name "$1" -print0 | du -smc --files0-from=- 2>/dev/null | tail -n 1 | cut -f 1; }
  anonymous_megabytes=$(pgrep -f -- "--data-dir $cluster_directory" | while read -r pid; do cat "/proc/$pid/status"; done |
    awk '/RssAnon/ { sum += $2 } END { print int(sum / 1024) }') || true
  echo "$(date +%s),$(sum_megabytes index || true),$(sum_megabytes log || true),$(sum_megabytes relay || true),$anonymous_megabytes"
done >"$output_directory/samples.csv" &
sampler_pid=$!
"$cli" bench --dir "$cluster_directory" --seed 20270109 --listings 60000 --shards 2 --workload marketplace \
  --write-rate 300 --search-rate 20 --warm-up 1m --duration 60m --allow-failures --max-lag 60s --csv "$output_directory/bench.csv"
