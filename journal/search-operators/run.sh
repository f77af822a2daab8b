#!/usr/bin/env bash
# usage: run.sh load|search|write BASELINE CHECKOUT DATA_DIRECTORY [JAVA_OPTION...]
# BASELINE is a built checkout of 2679589d, and CHECKOUT a built one of the version to measure.
#   load    writes SHARD_COUNT (4) reduced shards of LISTING_COUNT (20,000,000) listings at once; CHECKOUT must be BASELINE
#   search  times 3,000 searches on them, as one of five nodes and without fetching
#   write   runs WriteBenchmark on a complete shard of LISTING_COUNT listings, which it loads first if DATA_DIRECTORY is absent
set -euo pipefail
mode=$1 baseline=$(realpath "$2") checkout=$(realpath "$3") data_directory=$(realpath "$4")
shard_count=${SHARD_COUNT:-4} listing_count=${LISTING_COUNT:-20000000}
work_directory=$(mktemp -d "$data_directory.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cp "$(dirname "$0")"/*.java "$baseline"/journal/planner/{,current/}*.java "$work_directory"
cd "$work_directory"
index_sources=index/src/main/java/dev/tidemark/index
sed -i 's/new AggregationCache(128 << 20)/new AggregationCache(0)/; s/1L << 30)/1L << 30, Integer.getInteger("minCopyRowCount", 4096))/' SearchNode.java
[[ -f $checkout/$index_sources/search/LargeReadPermits.java ]] || sed -i 's/, new LargeReadPermits(1)//' ./*.java
if [[ $mode == write ]]; then
  sed -i 's/(7, LISTING_COUNT)/(7, LISTING_COUNT, true)/; s/ListingIndex("listings")/ListingIndex("listings", true)/' ShardBenchmark.java
else
  sed -i 's/Map.of()).body())/Map.of()).body() instanceof byte[] body ? new String(body, UTF_8).replace("\\"text\\"", "\\"text\\",\\"index_options\\":\\"freqs\\"") : "")/' ShardBenchmark.java
  sed 's/if (hits.size() >= firstRendered/if (false \&\& hits.size() >= firstRendered/' "$checkout/$index_sources/search/NodeSearch.java" >NodeSearch.java
fi
if [[ $mode == load ]]; then
  sed 's/encodeContent(content, put.contentSeqNo())))/new BytesRef(new byte[] {2})))/' \
    "$baseline/mapping/src/main/java/dev/tidemark/mapping/StoredDocuments.java" >StoredDocuments.java
  sed 's/return requiresCompoundFiles.getAsBoolean();/return false;/
    /long spaceBytes = searchCount/i if (System.getProperty("mergePolicy") != null) { if (!System.getProperty("mergePolicy").equals("all") || segments.size() < 2 || !context.getMergingSegments().isEmpty()) return null; MergeSpecification all = new MergeSpecification(); all.add(new OneMerge(segments.asList())); return all; }' \
    "$baseline/$index_sources/lucene/ShardMergePolicy.java" >ShardMergePolicy.java
fi
"$JAVA_HOME/bin/javac" -proc:none -nowarn -cp "$checkout/cli/target/lib/*" -d classes ./*.java
java=("$JAVA_HOME/bin/java" --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED -XX:+UseTransparentHugePages "${@:5}"
  -cp "classes:$checkout/cli/target/lib/*")
server_options=(-Xms2g -Xmx2g -XX:+AlwaysPreTouch -XX:+UseG1GC -XX:MaxGCPauseMillis=30 -XX:+UseCompactObjectHeaders)
package=dev.tidemark.index.search
case $mode in
  load)
    mkdir "$data_directory"
    seq 0 $((shard_count - 1)) | xargs -P0 -I{} "${java[@]}" -Xmx7g -XX:+UseParallelGC $package.ReducedLoad "$data_directory/{}" {} "$listing_count"
    ;;
  search)
    cp -al "$data_directory" data
    "${java[@]}" "${server_options[@]}" -DindexShardCount=$((5 * shard_count)) -Dcredits="$data_directory.$(basename "$checkout").json" \
      $package.ReducedBenchmark "$data_directory.$(basename "$checkout")" data/*
    ;;
  write)
    java+=("${server_options[@]}" -XX:-UseDynamicNumberOfCompilerThreads -DlistingCount="$listing_count")
    [[ -d $data_directory ]] || "${java[@]}" $package.ShardBenchmark load "$data_directory"
    cp -al "$data_directory" data
    "${java[@]}" $package.WriteBenchmark "$data_directory.$(basename "$checkout")" data
    ;;
esac
