#!/usr/bin/env bash
# usage: run.sh LIBRARY_DIRECTORY DATA_DIRECTORY prepare|searches|costs
# LIBRARY_DIRECTORY is cli/target/lib of version 0.3.0. This needs 30 cores, 100 GB of memory and 45 GB of disk.
set -euo pipefail
source_directory=$(dirname "$0")
data_directory=$2
class_path="$data_directory/classes:$1/*"
java_command=("$JAVA_HOME/bin/java" --add-modules jdk.incubator.vector --enable-native-access=ALL-UNNAMED
  -XX:+UseTransparentHugePages -XX:+UseParallelGC -Xmx12g -cp "$class_path")
package=dev.tidemark.index

list_preparations() {
  for shard in 0 1 2 3 4; do
    echo "-Xmx4g $package.search.Baseline load $data_directory/baseline $shard 4000000"
  done
  echo "$package.search.Baseline load $data_directory/small 0 2000"
  echo "$package.postings.CorpusBuilder $data_directory/20M 20000000 2"
  echo "$package.postings.CorpusBuilder $data_directory/4M 4000000 2"
  echo "$package.postings.CorpusBuilder $data_directory/4F 4000000 4"
}

# Each line of the next two functions is a label, and then the arguments of a JVM.
list_searches() {
  for corpus in 20M 4M; do
    for options in file combined combined+notier docorder noblockmax verify scalar single single+combined 4kb \
      2mb 2mb+{ints,packed,heap,bitmap0,bitmap64,bitmap256}; do
      echo "$corpus $package.postings.SearchExperiment $data_directory/$corpus $options"
    done
    echo "$corpus -XX:UseAVX=2 $package.postings.SearchExperiment $data_directory/$corpus avx2"
  done
  for options in file combined; do
    echo "4F $package.postings.SearchExperiment $data_directory/4F $options"
  done
}

list_costs() {
  echo "20M $package.search.Baseline search $data_directory/baseline 5 /dev/null"
  for format in TidemarkMapped1 Lucene104; do
    echo "1.5M $package.lucene.WriteExperiment $data_directory/$format $format 1500000"
  done
  for deletion_count in 525 26; do
    echo "20M $package.postings.StatisticsExperiment $data_directory/20M $deletion_count 310 400"
  done
}

# Runs five lines at a time, each on six cores of its own.
run_measurements() {
  xargs -P 5 -L 1 --process-slot-var=slot bash -c \
    'count=$0; label=${*:count+1:1}
     echo "$label $(taskset -c $((slot * 6))-$((slot * 6 + 5)) "${@:1:count}" "${@:count+2}" 2>>"$error_log" | tail -1)"' \
    "${#java_command[@]}" "${java_command[@]}" | sort
}

export error_log=$data_directory/errors.log
case $3 in
  prepare)
    "$JAVA_HOME/bin/javac" -proc:none --add-modules jdk.incubator.vector -cp "$class_path" -d "$data_directory/classes" \
      "$source_directory"/{format,experiment}/*.java "$source_directory"/../search-cost/{NodeHarness,ShardBuilder}.java
    cp -r "$source_directory/format/META-INF" "$data_directory/classes"
    list_preparations | xargs -P 9 -L 1 "${java_command[@]}"
    ;;
  searches) list_searches | shuf | run_measurements ;;
  costs)
    list_costs | run_measurements
    printf '%s\n' "4M $package.search.Baseline search $data_directory/baseline 1 $data_directory/pages" \
      "2k -DpassCount=30 $package.search.Baseline search $data_directory/small 1 /dev/null" | run_measurements
    "${java_command[@]}" -DpassCount=2 $package.postings.SearchExperiment "$data_directory/4M" file "$data_directory/pages" 2>>"$error_log" | grep differ
    ;;
esac
