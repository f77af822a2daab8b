#!/usr/bin/env bash
# usage: models/check-all.sh [--full]
# Checks the quick configurations of configurations.txt, or all of them, against their expected verdicts.
set -euo pipefail
cd "$(dirname "$0")"

# Arguments: one line of configurations.txt.
check_configuration() {
  local suite=$1 expected=$2 result
  shift 2
  # Compilation dominates a quick configuration, so it is not optimized.
  result=$(OPTIMIZATION=$([ "$suite" = quick ] && echo -O0 || echo -O2) ./check.sh "$@")
  if [ "${result%%,*}" = "$expected" ]; then
    echo "ok    $*: ${result%%:*}"
  else
    echo "FAIL  $*: $result; expected $expected"
    return 1
  fi
}
export -f check_configuration

case "${1:-}" in
  "") suites=quick ;;
  --full) suites='quick|full' ;;
  *) echo "usage: $0 [--full]" >&2; exit 2 ;;
esac
grep -E "^($suites) " configurations.txt | xargs -L1 -P4 bash -c 'check_configuration "$@"' bash
