#!/usr/bin/env bash
# usage: large-node.sh load|measure DATA_DIRECTORY [JAVA_OPTION...]
# Measures the bytes per listing, the opening time and the CPU per search of one node's shards, in 4 GB of heap, under
# the node's share of the writes, counting 1,000 hits. Run it from the root of a built checkout. Options override those below.
set -euo pipefail
options=(-Xms4g -Xmx4g -DlistingCount=40000000 -DshardCount=6 -DwritesPerTick=25 -DtotalHitLimit=1000 -DthreadCount=20
  -DwarmUpSeconds=240 -DrequestCount=40000 "${@:3}")
if [[ $1 == load ]]; then
  journal/planner/run.sh current 'cli/target/lib/*' "$2" load "${options[@]}"
  rm -r "${2:?}"/*/scratch-*
else
  journal/planner/run.sh current 'cli/target/lib/*' "$2" marketplace/mix "${options[@]}"
fi
