#!/usr/bin/env bash
# usage: compare.sh load|measure OLD_LIBRARY_DIRECTORY NEW_LIBRARY_DIRECTORY DATA_DIRECTORY
# Runs 0.3.0 and the current version at once: the marketplace mix on 20 million listings, and other requests on 3 million.
# It prints CPU microseconds per search, and needs 32 cores, 128 GB of memory and 90 GB of disk.
set -uo pipefail
source_directory=$(dirname "$0")
data_directory=$4
mkdir -p "$data_directory"
declare -A libraries=([0.3.0]=$2 [current]=$3)
large_options=(-DlistingCount=20000000 -DshardCount=6 -Xms12g -Xmx12g)

# Arguments: the version, the name of the output, the name of the data, the source, and Java options.
start_run() {
  "$source_directory/run.sh" "$1" "${libraries[$1]}/*" "$data_directory/$1-$3" "$4" -DthreadCount=3 -DpassCount=1 "${@:5}" \
    >"$data_directory/$1-$2.log" 2>&1 &
}

for version in "${!libraries[@]}"; do
  if [[ $1 == load ]]; then
    start_run "$version" large large load "${large_options[@]}" -Xmx36g
    start_run "$version" small small load
  else
    start_run "$version" mix large marketplace/mix "${large_options[@]}" -DwarmUpSeconds=55 -DrequestCount=12000 -DthreadCount=4
    start_run "$version" review small "$source_directory/../review-requests.jsonl" -DwarmUpSeconds=60 -DrequestCount=10000
    start_run "$version" filter small "$source_directory/filter-requests.jsonl" -DwarmUpSeconds=30 -DrequestCount=12000 -Xms2g -Xmx2g
  fi
done
wait
for name in mix review filter; do
  [[ $1 == load ]] || join <(grep -E '^\w+ +\[' "$data_directory/0.3.0-$name.log") <(grep -E '^\w+ +\[' "$data_directory/current-$name.log") --nocheck-order
done
grep -h -m 2 -E 'Exception|Error|error|^marketplace' "$data_directory"/*.log | cut -c 1-300
exit 0
