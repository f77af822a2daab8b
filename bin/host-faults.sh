# shellcheck shell=bash disable=SC2154
# The faults of bin/host-driver, which defines the variables and the functions that control the node.

readonly FAULT_KINDS=(kill pause empty_disk kill pause old_disk)

# Injects the fault $2 for $3 seconds, if $1 is this host, or is "leader" and this node leads.
# With the Unix time $4, it first waits until the region has recovered from its previous fault, and ends by that time.
inject_fault() {
  local target=$1 kind=$2 duration_seconds=$3 end_time=${4:-} remaining_seconds
  if [[ $target == leader ]]; then
    [[ $roles == *log* && $(call_api /_replication --max-time 2) == *"\"leader\":\"$node_name\""* ]] || return 0
  elif [[ $target != "$host" ]]; then
    return 0
  fi
  while [[ -n $end_time ]]; do
    remaining_seconds=$((end_time - $(date +%s)))
    if ((remaining_seconds < 2)); then
      echo "$(date +%s.%3N) $node_name $target skipped: the region is not green" >>"$log_directory/faults.log"
      return
    fi
    duration_seconds=$((duration_seconds < remaining_seconds ? duration_seconds : remaining_seconds))
    [[ $(call_api /_cluster/health --max-time 2) != *'"green"'* ]] || break
    sleep 0.5
  done
  # The other hosts of this round must see the leader and the health from before its faults.
  sleep 1.5
  echo "$(date +%s.%3N) $node_name $target $kind ${duration_seconds}s" >>"$log_directory/faults.log"
  case $kind in
    pause) signal_node STOP ;;
    kill) stop_node KILL ;;
    empty_disk) stop_node KILL && rm -rf "${data_directory:?}/node" ;;
    old_disk)
      signal_node STOP
      mkdir "$data_directory/old"
      # The files of the index role never change, and a copy of them might not fit the disk.
      find "$data_directory/node" -mindepth 1 -maxdepth 1 \
        \( -name index -exec cp -al {} "$data_directory/old" \; -o -exec cp -a {} "$data_directory/old" \; \)
      signal_node CONT
      sleep 3
      stop_node KILL
      rm -rf "${data_directory:?}/node"
      mv "$data_directory/old" "$data_directory/node"
      # A later power loss must not truncate the copies of files that the node had synced.
      sync --file-system "$data_directory"
      ;;
    *) exit_with_error "unknown fault [$kind]; expected kill, pause, empty_disk or old_disk" ;;
  esac
  sleep "$duration_seconds"
  signal_node CONT || start_node
}

# From the Unix time $2, runs $3 rounds of $4 seconds. In each, one log node and one other node of every region get a
# fault of 2 to 20 s. Every host derives the same schedule from the seed $1.
run_campaign() {
  local start_time=$2 round_count=$3 round_seconds=$4 round group targets target kind duration_seconds delay_seconds end_time
  RANDOM=$1
  for ((round = 0; round < round_count; round++)); do
    end_time=$((start_time + (round + 1) * round_seconds - 5))
    for group in '' $(list_regions); do
      if [[ -n $group ]]; then
        mapfile -t targets < <(list_hosts "$group" '^(relay|index|gateway)')
      elif ((round % 3 == 2)); then
        mapfile -t targets < <(list_hosts '.*' log)
      else
        targets=(leader)
      fi
      target=${targets[RANDOM % ${#targets[@]}]} kind=${FAULT_KINDS[RANDOM % ${#FAULT_KINDS[@]}]}
      duration_seconds=$((2 + RANDOM % 19))
      delay_seconds=$((start_time + round * round_seconds - $(date +%s)))
      ((delay_seconds >= 0)) || exit_with_error "the start time $start_time has passed"
      (sleep "$delay_seconds" && inject_fault "$target" "$kind" "$duration_seconds" "$end_time") &
    done
  done
  wait
}
