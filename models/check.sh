#!/usr/bin/env bash
# usage: models/check.sh MODEL [FLAG...]
# Searches one configuration of a Spin model exhaustively, and prints the verdict and the state count.
# OPTIMIZATION overrides the compiler's -O2.
set -euo pipefail
for tool in spin gcc; do
  command -v "$tool" >/dev/null || { echo "$0 needs $tool on the PATH" >&2; exit 2; }
done
model=$(realpath "$(dirname "$0")/${1:?usage: $0 MODEL [FLAG...]}.pml")
shift
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$model" "$work_directory/model.pml"
cd "$work_directory"

spin "${@/#/-D}" -a model.pml >spin.log || { cat spin.log >&2; exit 2; }
gcc "${OPTIMIZATION:--O2}" -w -DSAFETY -DNOREDUCE -DMEMLIM=16000 -o pan pan.c
./pan -E -w22 -m1000000 >pan.log 2>&1 || true
if grep -q 'assertion violated' pan.log; then
  verdict=violated
elif grep -q 'errors: 0' pan.log && ! grep -qE 'not completed|too small|MEMLIM' pan.log; then
  verdict=holds
else
  verdict=incomplete
fi
echo "$verdict, $(awk '/states, stored/ {print $1}' pan.log) states$(sed -n 's/^pan:1: assertion violated *\(.*\) (at depth.*/: \1/p' pan.log)"
