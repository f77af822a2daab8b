#!/usr/bin/env bash
# usage: compare.sh cars|listings DOCUMENT_COUNT DIRECTORY [REQUEST_FILE [OPTION of compare_requests.py...]]
# Starts Tidemark and OpenSearch with the settings of `tidemark compare`, loads both if DIRECTORY is new, times the
# requests, and stops both. Environment: TIDEMARK_OPENSEARCH_HOME, FIRST_PORT, HEAP, OPENSEARCH_HEAP, LAUNCHER.
set -euo pipefail
project_directory=$(cd "$(dirname "$0")/../.." && pwd)
launcher=${LAUNCHER:-$project_directory/bin/tidemark}
index=$1 document_count=$2 directory=$3 first_port=${FIRST_PORT:-27000}
shard_count=$(((document_count + 2499999) / 2500000))
peer_home=$TIDEMARK_OPENSEARCH_HOME/libexec/opensearch peer_directory=$directory/opensearch
peer_url=http://127.0.0.1:$((first_port + 600))
mkdir -p "$peer_directory"
chmod a+rwx "$peer_directory"
cp "$peer_home/config/log4j2.properties" "$peer_directory"
printf '%s\n' 'discovery.type: single-node' 'network.host: 127.0.0.1' "http.port: $((first_port + 600))" \
  "transport.port: $((first_port + 601))" 'cluster.routing.allocation.disk.threshold_enabled: false' \
  'indices.breaker.total.use_real_memory: false' "path.data: $peer_directory/data" "path.logs: $peer_directory/logs" \
  >"$peer_directory/opensearch.yml"
printf '%s\n' "-javaagent:$peer_home/agent/opensearch-agent.jar" --add-opens=java.base/java.nio=ALL-UNNAMED \
  "-Djava.io.tmpdir=$peer_directory" "-Xms${OPENSEARCH_HEAP:-8g}" "-Xmx${OPENSEARCH_HEAP:-8g}" -XX:+UseParallelGC \
  -XX:+UseCompactObjectHeaders --add-modules=jdk.incubator.vector -Dorg.apache.lucene.store.MMapDirectory.sharedArenaMaxPermits=1 \
  >"$peer_directory/jvm.options"
user_command=()
[[ $(id -u) != 0 ]] || user_command=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
env -C "$peer_directory" OPENSEARCH_JAVA_HOME="$TIDEMARK_OPENSEARCH_HOME/lib/jvm" OPENSEARCH_PATH_CONF="$peer_directory" \
  OPENSEARCH_TMPDIR="$peer_directory" "${user_command[@]}" "$peer_home/bin/opensearch" >"$directory/opensearch.log" 2>&1 &
peer_pid=$!
trap 'kill $peer_pid; "$launcher" local down --dir "$directory/tidemark" >/dev/null; wait' EXIT
"$launcher" local up --dir "$directory/tidemark" --regions 1 --separate-roles --index-nodes 1 --replicas 0 \
  --heap "${HEAP:-4g}" --first-port "$first_port" >/dev/null
read -r url pids < <(python3 -c 'import json, sys
endpoints = json.load(sys.stdin)
pids = [str(node["pid"]) for node in endpoints["nodes"].values() if "log" not in node["roles"]]
print(endpoints["regions"]["us-east"]["gateways"][0], ",".join(pids))' <"$directory/tidemark/endpoints.json")
send_request() { curl -fsS --retry 120 --retry-delay 1 --retry-all-errors -H 'Content-Type: application/json' "$@" >/dev/null 2>&1; }
send_request "$peer_url/_cluster/health?wait_for_status=green"

if [[ ! -f $directory/loaded ]]; then
  send_request -X PUT "$peer_url/_template/tuned" -d '{"index_patterns": ["*"], "settings": {"refresh_interval": "1s",
    "translog.durability": "async", "translog.flush_threshold_size": "2gb", "merge.scheduler.auto_throttle": false,
    "merge_on_flush.enabled": false, "merge.policy.floor_segment": "2mb", "compound_format": false, "use_compound_file": false,
    "search.concurrent_segment_search.mode": "none"}}'
  if [[ $index == cars ]]; then
    "$project_directory/journal/cars/cars.py" "$document_count" --url "$url" --url "$peer_url" --shards "$shard_count" --processes "$(nproc)"
  else
    load_command=("$launcher" bench --load-only --listings "$document_count" --shards "$shard_count" --replicas 0)
    "${load_command[@]}" --opensearch --url "opensearch=$peer_url" >"$directory/load.log" 2>&1 &
    "${load_command[@]}" --dir "$directory/tidemark" >/dev/null 2>&1
    wait $!
  fi
  send_request -X POST "$peer_url/$index/_flush"
  # Merges continue after the load.
  sleep $((document_count / 100000))
  touch "$directory/loaded"
fi
send_request -X POST "$peer_url/$index/_refresh"
if (($# > 3)); then
  "$project_directory/rig/scripts/compare_requests.py" "$4" "$url" "$pids" "$peer_url" "$peer_pid" --index "$index" "${@:5}"
fi
