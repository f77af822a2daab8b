#!/usr/bin/env bash
# usage, from the root of a built checkout: run.sh prepare | run.sh measure
# A checkout without the builder measures the backfill of 0.5.0. TITLES names the CSV file that Fixture describes.
set -euo pipefail
source_directory=$(dirname "$0")
work_directory=${WORK_DIRECTORY:-$PWD/target/builder}
class_path="$work_directory/classes:cli/target/lib/*"
shop=(-Dshop=true -DindexListingCount=3000000 "-Dtitles=$TITLES")
harness=CurrentRebuild
[[ -d index/src/main/java/dev/tidemark/index/build ]] && harness=BuildPartitions

# Arguments: a label for the results, the cores, and the rest of the Java command.
run_java() {
  taskset -c "$2" "$JAVA_HOME/bin/java" --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseG1GC -XX:MaxGCPauseMillis=30 \
    -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -XX:-UseDynamicNumberOfCompilerThreads -XX:ActiveProcessorCount=8 \
    "-DworkDirectory=$work_directory" -cp "$class_path" "${@:3}" 2>&1 | sed -nE "s/^RESULT/$1/p; /Exception/p"
}

package=dev.tidemark.index
if [[ $1 == prepare ]]; then
  "$JAVA_HOME/bin/javac" -proc:none -nowarn -cp "$class_path" -d "$work_directory/classes" \
    "$source_directory"/{Fixture,LoadSourceShard,$harness}.java
  run_java listings 0-7 $package.lucene.LoadSourceShard listings &
  run_java shop 8-15 "${shop[@]}" $package.lucene.LoadSourceShard shop &
  wait
  exit
fi
rm -rf "$work_directory"/{live,quotes}
live=(-DputsOnly=true -DindexListingCount=1500000)
{
  run_java listings 0-3 "${live[@]}" $package.lucene.LoadSourceShard live
  run_java quotes 0-3 "${live[@]}" -Dquotes=true $package.lucene.LoadSourceShard quotes
} &
if [[ $harness == CurrentRebuild ]]; then
  run_java listings 4-11 $package.backfill.CurrentRebuild listings target1 description 0/6 &
  run_java shop 12-19 "${shop[@]}" $package.backfill.CurrentRebuild shop target2 description 0/6 &
  run_java listings 20-27 $package.backfill.CurrentRebuild listings target3 custom 0/6 &
else
  build=$package.lucene.BuildPartitions
  run_java listings 4-7 $build listings description:0/6:build:1 description:0/12:build:1 description:0/24:build:1 description:1/6:build:4 &
  run_java listings 8-11 $build listings standard:0/6:build:1 title:0/3:link:1 keyword:0/3:link:1 custom:0/6:build:1 &
  run_java listings 12-15 $build listings description:0/6:all:1 sort:0/6:build:1 &
  run_java listings 16-19 $build listings description:0/3:link:1 title:0/6:build:1 &
  run_java shop 20-23 "${shop[@]}" $build shop description:0/6:build:1 standard:0/6:build:1 description:0/6:all:1 title:0/3:link:1 &
fi
wait
