#!/usr/bin/env bash
# Usage: rebuild-under-load.sh load|run BUILD DIRECTORY. Runs three pinned regions side by side on 32 cores.
set -u
script=$(dirname "$(readlink -f "$0")")/../rig/scripts/pinned_region.py
build=$2 directory=$3
declare -A layouts=(
  [idle]="--cores 0-16 --cores-per-node 6 --index-nodes 2 --copies 2 --listings 1300000 --first-port 9500"
  [peak]="--cores 17-24 --cores-per-node 2 --index-nodes 1 --copies 1 --listings 500000 --first-port 9600"
  [bulk]="--cores 25-31 --cores-per-node 2 --index-nodes 1 --copies 1 --listings 300000 --first-port 9700"
)

# Arguments: layout, scenario, flags of bench, and flags of the script.
run_region() {
  # shellcheck disable=SC2086
  python3 "$script" "$2" ${layouts[$1]} --gateways 1 --shards 1 --heap 4g --build "$build" --template "$directory/$1-template" \
    --dir "$directory/$1" --bench-options "--workload marketplace --allow-failures --max-lag 60s $3" "${@:4}" 2>&1
}

select_lines() { grep -E "$1|VIOL|Error|did not" | tr -s ' ' | sed 's/, highest second of every 5//' | cut -c "1-$2"; }

if [[ $1 == load ]]; then
  mkdir -p "$directory"
  for layout in "${!layouts[@]}"; do run_region "$layout" load "" & done
  wait
  run_region peak steady "" --write-rate 2500 --search-rate 8000 --warm-up 40 --duration 10 --event-at 5 |
    awk '$1 == "search" && $2 ~ /^[0-9]/ { gsub(",", "", $3); print int($3) }' >"$directory/capacity"
  [[ -s $directory/capacity ]]
  exit
fi

capacity=$(<"$directory/capacity")
run_region idle rebuild "" --rebuild-shards 1 --write-rate 7000 --search-rate 2000 --warm-up 25 --event-at 8 --duration 85 |
  select_lines "^(rebuild:|search (before|during)|failed|violations)" 110 >"$directory/idle.txt" &
run_region peak rebuild "" --rebuild-shards 1 --write-rate 2500 --search-rate $((capacity * 7 / 10)) --warm-up 40 --event-at 8 --duration 75 |
  select_lines "^(rebuild:|search (before|during)|failed|search_p99|before: .* cores|event: .* cores)" 130 >"$directory/peak.txt" &
{
  flags=(--warm-up 20 --duration 8 --event-at 5)
  run_region bulk steady "" --write-rate 500 --search-rate $((capacity * 3 / 10)) "${flags[@]}"
  run_region bulk steady "--batch-writers 128" --write-rate 500 --search-rate $((capacity * 3 / 10)) --warm-up 36 --duration 20 --event-at 5
  run_region bulk steady "--batch-writers 128 --skip-probes" --write-rate 0 --search-rate 1 "${flags[@]}" >/dev/null
  grep "^batch" "$directory/bulk/bench.log"
} | select_lines "^(delete lag|search  |batch )" 80 >"$directory/bulk.txt" &
wait
echo "capacity $capacity"
cat "$directory"/{idle,peak,bulk}.txt
