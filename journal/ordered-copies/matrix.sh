#!/usr/bin/env bash
# Runs every design on every workload once, in eight processes of four cores each: matrix.sh MILLIONS SECONDS SEED
set -euo pipefail
cd "$(dirname "$0")"
for workload in "15 0 zipf" "115 0 zipf" "115 0 uniform" "15 100 zipf" "15 100 uniform"; do
  for design in undo masked pages; do
    echo "$design $1 $workload $2 $3"
  done
done | shuf | xargs -P 8 -L 1 --process-slot-var=SLOT \
  bash -o pipefail -c 'taskset -c $((4 * SLOT))-$((4 * SLOT + 3)) ./run.sh "$@" 2>&1 | tail -n 1' bash | sort
