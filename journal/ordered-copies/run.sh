#!/usr/bin/env bash
# Builds and runs the programs of ../ordered-copies.md. Needs JDK 25 and Linux.
#   run.sh build
#   run.sh undo|pages|masked MILLIONS PRICE_KILO_RATE INCREMENT_KILO_RATE zipf|uniform SECONDS SEED
#   run.sh CLASS ARGUMENT...
set -euo pipefail
cd "$(dirname "$0")"
output_directory=${OUTPUT_DIRECTORY:-${TMPDIR:-/tmp}/ordered-copies}
libraries="$output_directory/lib/*"

if [[ $1 == build ]]; then
  for artifact in org.apache.lucene:lucene-core:10.6.0 org.jspecify:jspecify:1.0.1; do
    IFS=: read -r _ name version <<<"$artifact"
    [[ -f $output_directory/lib/$name-$version.jar ]] ||
      mvn -q dependency:copy -Dartifact="$artifact" -DoutputDirectory="$output_directory/lib"
  done
  # The row classes as they were measured.
  git -C ../.. archive e793b852:journal/ordered-copies rows | tar -x -C "$output_directory"
  javac --add-modules jdk.incubator.vector -cp "$libraries" -d "$output_directory/classes" \
    "$output_directory"/rows/*.java experiment/*.java
  javac -cp "$output_directory/classes:$libraries" -d "$output_directory/pages" copy-on-write/*.java
  exit
fi

class_path="$output_directory/classes:$libraries"
[[ $1 == pages ]] && class_path="$output_directory/pages:$class_path"
[[ $1 =~ ^(undo|pages|masked)$ ]] && set -- Experiment "$@"
# shellcheck disable=SC2086
exec java --add-modules jdk.incubator.vector --enable-native-access=ALL-UNNAMED -Xms3g -Xmx14g -XX:+UseG1GC \
  -XX:MaxGCPauseMillis=30 -XX:MaxHeapFreeRatio=100 -XX:+AlwaysPreTouch -XX:+UseCompactObjectHeaders \
  -XX:+UseTransparentHugePages ${JAVA_OPTIONS:-} -cp "$class_path" "$@"
