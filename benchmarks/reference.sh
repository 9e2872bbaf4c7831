#!/usr/bin/env bash
# Generates the reference workload, starts its cluster on this machine, runs `cutwise bench` and
# stops the cluster. Arguments after the first two go to `cutwise bench`.
#
# Usage: benchmarks/reference.sh [NODES [READINGS [BENCH_OPTION...]]]
#
# Environment:
#   CUTWISE         the binary under test (default: target/release/cutwise)
#   DRIVER          the binary that generates and replays the workload (default: CUTWISE)
#   KIND, SEED      the topology kind (default: mesh) and the seed (default: 1)
#   QUERY_COUNT     the queries in the bundle (default: 400)
#   BASE_PORT       the first port of the cluster (default: 10000)
#   WORK_DIRECTORY  keeps the bundle for later runs, and the last run's node logs
#                   (default: a temporary directory, which is removed)
set -euo pipefail

node_count=${1:-64}
reading_count=${2:-50000}
cutwise=${CUTWISE:-$(dirname "$0")/../target/release/cutwise}
driver=${DRIVER:-$cutwise}
kind=${KIND:-mesh} seed=${SEED:-1} query_count=${QUERY_COUNT:-400}
work_directory=${WORK_DIRECTORY:-$(mktemp -d)}
bundle=$work_directory/$kind-$node_count-$reading_count-$seed-$query_count
data_directory=$work_directory/cluster
cluster_pid=

clean_up() {
  if [[ -n $cluster_pid ]] && kill "$cluster_pid" 2>/dev/null; then
    wait "$cluster_pid" || true
  fi
  [[ -n ${WORK_DIRECTORY:-} ]] || rm -rf "$work_directory"
}
trap clean_up EXIT

# Prints the proportional set size and the CPU time of all node processes, on Linux.
print_resource_use() {
  [[ -r /proc/self/smaps_rollup ]] || return 0
  pgrep -P "$cluster_pid" | while read -r pid; do cat "/proc/$pid/"{smaps_rollup,stat} || true; done |
    awk -v label="$1" -v ticks="$(getconf CLK_TCK)" '
      /^Pss:/ { kib += $2 }
      /^[0-9]+ \(/ { seconds += ($14 + $15) / ticks; count++ }
      END { printf "%s: %d nodes, %.0f MiB of memory, %.1f s of CPU so far\n", label, count, kib / 1024, seconds }'
}

if [[ ! -f $bundle/queries.jsonl ]]; then
  rm -rf "$bundle"
  "$driver" generate bundle --kind "$kind" --nodes "$node_count" --readings "$reading_count" \
    --seed "$seed" --queries "$query_count" --output "$bundle"
fi

rm -rf "$data_directory"
SECONDS=0
"$cutwise" cluster up --bundle "$bundle" --data-dir "$data_directory" --base-port "${BASE_PORT:-10000}" &
cluster_pid=$!
until [[ -f $data_directory/cluster.json ]]; do
  kill -0 "$cluster_pid" 2>/dev/null || { echo "the cluster failed to start" >&2; exit 1; }
  sleep 0.2
done
print_resource_use "ready after $SECONDS s"

status=0
"$driver" bench --bundle "$bundle" --cluster "$data_directory" "${@:3}" || status=$?
print_resource_use "after the benchmark"
exit "$status"
