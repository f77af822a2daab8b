#!/usr/bin/env bash
# usage: run.sh VECTOR_COUNT LUCENE_DIRECTORY [JAVA_OPTION...], in the repository's root.
# The first run only builds Lucene's index. -Dphases=PUTS_PER_SECOND:SECONDS,... selects the measurements.
set -euo pipefail
mvn -B -q -pl gateway -am test-compile dependency:build-classpath -Dmdep.outputFile=target/class-path.txt
class_path=gateway/target/classes:gateway/target/test-classes:$(<gateway/target/class-path.txt):gateway/target/benchmark
"$JAVA_HOME/bin/javac" -proc:none -cp "$class_path" -d gateway/target/benchmark journal/vector-search/VectorBenchmark.java
"$JAVA_HOME/bin/java" -Xmx5g --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED "${@:3}" \
  -cp "$class_path" dev.tidemark.gateway.search.VectorBenchmark "$1" "$2"
