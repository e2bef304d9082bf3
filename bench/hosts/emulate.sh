#!/usr/bin/env bash
# Usage: emulate.sh BINARY SCENARIO OUTPUT_DIRECTORY [FROM_S [FOR_S]]
#
# Runs SCENARIO on one machine as if on several hosts, each a network namespace: one for the site and the sellers, and
# EDGE_HOST_COUNT (2) for edges, cloud relays and viewers. The last host has three cores of its own, and only one of
# them from FROM_S (18) for FOR_S (16). Run it as root in a new network namespace (unshare --net), on 8 idle cores.
# SEED overrides the scenario's seed.
set -euo pipefail
binary=$1 scenario=$2 output_directory=$3 from_s=${4:-18} for_s=${5:-16}
edge_host_count=${EDGE_HOST_COUNT:-2} starved_core_count=3
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
starved_cores=("${cores[@]:0:starved_core_count}") other_cores=("${cores[@]:starved_core_count}")
join_with_commas() { local IFS=,; echo "$*"; }

# set_tree_affinity CORE_LIST PROCESS_ID applies to every thread of the process and of its descendants.
set_tree_affinity() {
  taskset --all-tasks --pid --cpu-list "$1" "$2" >/dev/null || true # it may have exited
  for child_id in $(pgrep --parent "$2"); do set_tree_affinity "$1" "$child_id"; done
}

mkdir -p "$output_directory"
[[ -d $output_directory/keys ]] || "$binary" init "$output_directory/keys" >/dev/null
hosts=(10.99.0.1=directory+origin+central+broadcaster)
for index in $(seq "$edge_host_count"); do hosts+=("10.99.0.$((index + 1))=edge+cloud+viewer"); done
ip link add hosts mtu 60000 up type bridge
start_time=$(($(date +%s) + 8))
host_process_ids=()
for index in "${!hosts[@]}"; do
  host_cores=("${other_cores[@]}")
  ((index < edge_host_count)) || host_cores=("${starved_cores[@]}")
  # shellcheck disable=SC2016 # the inner shell expands its own arguments
  taskset --cpu-list "$(join_with_commas "${host_cores[@]}")" unshare --net bash -ec '
    ip link add uplink mtu 60000 type veth peer name "$1" mtu 60000 netns "$2"
    nsenter --target "$2" --net ip link set "$1" master hosts up
    ip address add "$3/24" dev uplink && ip link set uplink up && ip link set lo up
    exec "${@:4}"' host "host-$index" $$ "${hosts[index]%=*}" \
    "$binary" simulate "$scenario" --output "$output_directory/host-$index" --keys "$output_directory/keys" \
    --hosts "$(join_with_commas "${hosts[@]}")" --host-index "$index" --start-time "$start_time" \
    --batch-interval 20ms ${SEED:+--seed "$SEED"} >"$output_directory/host-$index.log" 2>&1 &
  host_process_ids+=($!)
done
sleep $((start_time + from_s - $(date +%s)))
set_tree_affinity "${starved_cores[0]}" "${host_process_ids[-1]}"
sleep "$for_s"
set_tree_affinity "$(join_with_commas "${starved_cores[@]}")" "${host_process_ids[-1]}"
for process_id in "${host_process_ids[@]}"; do wait "$process_id"; done
"$binary" verify "$output_directory"/host-*/
