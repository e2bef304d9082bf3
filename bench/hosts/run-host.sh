#!/usr/bin/env bash
# Usage: run-host.sh BINARY KEYS SCENARIO HOSTS START_TIME HOST_INDEX RESULT_DIRECTORY [SIMULATE_FLAG...]
#
# Runs one host's share of SCENARIO, and packs its records and logs into RESULT_DIRECTORY, where exit-code appears last.
# HOSTS is the value of --hosts. TOUCHED_GB (8) of memory are written first: a new virtual machine gets each page from
# its hypervisor at the first access, which would otherwise be in the surge. LOG_KB (150) bounds the packed logs.
#
# For POLL_FOR_S (0) from START_TIME, idle cores poll instead of halting. Set it to the scenario's duration on virtual
# machines whose cores wait for the hypervisor at each wake-up: it removed 70% of their steal time
# (journal/starved-hosts.md). It is off by default because the host then uses all of its cores throughout.
set -uo pipefail
binary=$1 keys=$2 scenario=$3 hosts=$4 start_time=$5 host_index=$6 result_directory=$7
output_directory=${TMPDIR:-/tmp}/vokalo-$start_time/host-$host_index
mkdir -p "$result_directory" "$output_directory"

core_count=$(nproc)
for _ in $(seq "$core_count"); do
  dd if=/dev/zero of=/dev/null bs=$((${TOUCHED_GB:-8} * 1024 / core_count))M count=1 iflag=fullblock status=none &
done
wait
echo "memory touched $((start_time - $(date +%s))) s before the start" >"$output_directory/console.log"

if ((${POLL_FOR_S:-0} > 0)); then
  sleep $((start_time - $(date +%s)))
  # The kernel keeps this limit on wake-up latency, 0 microseconds, while the file is open.
  { printf '\0\0\0\0' && sleep "$POLL_FOR_S"; } >/dev/cpu_dma_latency
fi &

"$binary" simulate "$scenario" --output "$output_directory" --keys "$keys" --hosts "$hosts" \
  --host-index "$host_index" --start-time "$start_time" "${@:8}" >>"$output_directory/console.log" 2>&1
exit_code=$?

tar --create --xz --file "$result_directory/records.tar.xz" --directory "$output_directory/.." \
  --exclude logs "host-$host_index"
# Sorted by time, so that the limit cuts off the end of the run, and not some of the nodes.
routine_pattern='msg="((more )?(viewer )?sessions? |upstream health changed|broadcaster (dis)?connected)'
grep --no-filename --invert-match --extended-regexp "$routine_pattern" "$output_directory"/logs/*.log |
  sort | xz -1 | head --bytes "${LOG_KB:-150}K" >"$result_directory/logs.xz"
echo "$exit_code" >"$result_directory/exit-code"
