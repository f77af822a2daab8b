#!/usr/bin/env bash
# Usage: rebuild-under-load.sh load|idle|busy|ticks OLD_BUILD NEW_BUILD DIRECTORY
# Runs pinned regions of two builds side by side on 32 cores. 'load' comes first.
set -u
project=$(dirname "$(readlink -f "$0")")/..
builds=("$2" "$3") directory=$4
declare -A layouts=(
  [idle0]="0-15 --first-port 9500 --cores-per-node 6 --listings 1000000"
  [idle1]="16-31 --first-port 9550 --cores-per-node 6 --listings 1000000"
  [peak0]="0-7 --first-port 9600 --cores-per-node 2 --index-nodes 1 --copies 1 --listings 400000"
  [peak1]="8-15 --first-port 9650 --cores-per-node 2 --index-nodes 1 --copies 1 --listings 400000"
  [bulk0]="16-23 --first-port 9700 --cores-per-node 2 --index-nodes 1 --copies 1 --listings 100000"
  [bulk1]="24-31 --first-port 9750 --cores-per-node 2 --index-nodes 1 --copies 1 --listings 100000"
)

# Arguments: layout, scenario, timeout in seconds, flags of bench, and flags of the script.
run_region() {
  # shellcheck disable=SC2086
  timeout "$3" python3 "$project/rig/scripts/pinned_region.py" "$2" --cores ${layouts[$1]} --gateways 1 --shards 1 --heap 4g \
    --build "${builds[${1: -1}]}" --template "$directory/$1-template" --dir "$directory/$1" --rebuild-shards 1 \
    --bench-options "--workload marketplace --allow-failures --max-lag 60s $4" "${@:5}" >"$directory/$1.txt" 2>&1 ||
    tail -qn 1 "$directory/$1.txt" "$directory/$1/bench.log" | cut -c 1-100
}

print_lines() { grep -hE "$2|VIOL" "$directory/$1.txt" | tr -s ' ' | sed "s/, highest second of every 5//; s/^/$1 /" | cut -c "1-$3"; }

rebuild_flags="--rebuild-mappings $directory/mappings.json"
case $1 in
  load)
    mkdir -p "$directory"
    python3 -c 'import sys; print(open(sys.argv[1]).read().split("\"\"\"")[1])' "$(find "$project/rig/src" -name ListingIndex.java)" >"$directory/mappings.json"
    for layout in "${!layouts[@]}"; do run_region "$layout" load 240 "" & done
    ;;
  idle)
    for side in 0 1; do
      run_region idle$side rebuild 125 "$rebuild_flags" --write-rate 6000 --search-rate 1500 --warm-up 15 --event-at 5 --duration 70 &
    done
    wait
    for side in 0 1; do
      print_lines idle$side "^(rebuild:|search (before|during)|failed|violations|event: .* cores)" 150
      grep -hE "Shard .-2-0 has reached|Background" "$directory/idle$side"/index-*.log | cut -d ' ' -f 6- | cut -c 1-75 | head -n 5
    done
    ;;
  busy)
    for side in 0 1; do
      run_region peak$side rebuild 150 "$rebuild_flags" --write-rate 2500 --search-rate "${PEAK_RATE:-4500}" --warm-up 40 --event-at 10 --duration 75 &
      {
        run_region bulk$side steady 80 "--batch-writers 128 --settle-timeout 5s" --write-rate 500 --search-rate 1500 --warm-up 40 --duration 15 --event-at 5
        print_lines bulk$side "^(delete lag|search  |batch )" 75
        if ((side == 0)); then
          run_region bulk0 steady 60 "" --write-rate 500 --search-rate 1500 --warm-up 30 --duration 10 --event-at 5
        else
          run_region bulk1 steady 60 "--batch-writers 128 --skip-probes --settle-timeout 5s" --write-rate 0 --search-rate 1 --warm-up 24 --duration 10 --event-at 5
          cp "$directory/bulk1/bench.log" "$directory/bulk1.txt"
        fi
        print_lines bulk$side "^(delete lag|search  |batch )" 75
      } >"$directory/bulk$side.result" &
    done
    wait
    cat "$directory"/bulk?.result
    for side in 0 1; do print_lines peak$side "^(rebuild:|search (before|during)|failed|before: .* cores)" 100; done
    ;;
  ticks)
    builds=("$3" "$3")
    intervals=(100ms 25ms)
    for side in 0 1; do
      layouts[idle$side]+=" --cores-per-node 4"
      run_region idle$side steady 90 "" --set "tick_interval=${intervals[side]}" --write-rate 21000 --search-rate 2000 --warm-up 35 --duration 20 --event-at 1 &
    done
    wait
    for side in 0 1; do print_lines idle$side "^(lag home|stage home (ack|tick|apply)|search  |failed|event: .* cores)" 170; done
    ;;
esac
wait
