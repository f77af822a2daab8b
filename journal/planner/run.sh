#!/usr/bin/env bash
# usage: run.sh current|0.3.0 CLASS_PATH DATA_DIRECTORY load|SOURCE[,SOURCE...] [JAVA_OPTION...]
# CLASS_PATH is such as 'cli/target/lib/*'. ShardBenchmark.java lists the sources and the properties.
# Searches run on hard links of DATA_DIRECTORY, so that every run starts from the same commit.
set -euo pipefail
source_directory=$(dirname "$0")
work_directory=$(mktemp -d "$3.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cp "$source_directory"/*.java "$source_directory/$1"/*.java "$work_directory"
if [[ $1 == 0.3.0 ]]; then
  sed -i -E 's/^import .*[.]Layouts;/import dev.tidemark.core.mapping.Layouts;/; /^import .*(SearchLimits|protocol)/d' "$work_directory"/*.java
fi
"$JAVA_HOME/bin/javac" -proc:none -cp "$2" -d "$work_directory/classes" "$work_directory"/*.java
data_directory=$3
if [[ $4 != load ]]; then
  data_directory=$work_directory/data
  cp -al "$3" "$data_directory"
fi
"$JAVA_HOME/bin/java" --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED -Xms6g -Xmx6g -XX:+AlwaysPreTouch \
  -XX:+UseG1GC -XX:MaxGCPauseMillis=30 -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages "${@:5}" \
  -cp "$work_directory/classes:$2" dev.tidemark.index.search.ShardBenchmark "$4" "$data_directory"
