#!/usr/bin/env bash
# Runs the reference workload on separate machines. docs/benchmarks.md has the procedure.
#
# Usage:
#   machines.sh configure CONFIG_DIR ADDRESS_FILE READING_COUNT SEED   once; then copy CONFIG_DIR
#   machines.sh seed CONFIG_DIR ID DATA_DIR                            on each node's machine
#   machines.sh start CONFIG_DIR ID DATA_DIR [NODE_OPTION...]          on each node's machine
#   machines.sh queries CONFIG_DIR BUNDLE_DIR QUERY_COUNT WRITE_COUNT  on the driver's machine
#
# CUTWISE is the binary (default: cutwise, on the PATH).
set -euo pipefail

cutwise=${CUTWISE:-cutwise}

print_usage() {
  sed -n '2,/^set/s/^# \?//p' "$0" >&2
  exit 2
}

generate_bundle() {
  local reading_count seed
  read -r reading_count seed <"$config_directory/workload"
  "$cutwise" generate bundle --topology "$config_directory/topology.json" \
    --readings "$reading_count" --seed "$seed" "$@"
}

# A node serves SQL and HTTP on its address's port plus 1000 and plus 2000.
format_manifest() {
  local password index=0 separator='' address
  password=$(<"$config_directory/credentials/operator.password")
  echo '{"nodes": ['
  for address in "$@"; do
    local host=${address%:*} port=${address##*:}
    printf '%s{"id": "s%03d", "dsn": "%s", "metrics_url": "%s"}\n' "$separator" $((index++)) \
      "postgresql://operator:$password@$host:$((port + 1000))/cutwise" "https://$host:$((port + 2000))/metrics"
    separator=,
  done
  echo ']}'
}

configure_cluster() {
  local address_file=$1 reading_count=$2 seed=$3 addresses
  read -r -d '' -a addresses < <(tr -d '\r' <"$address_file") || true
  mkdir -p "$config_directory"
  echo "$reading_count $seed" >"$config_directory/workload"
  "$cutwise" generate topology --nodes "${#addresses[@]}" --seed "$seed" --addresses "$address_file" \
    --output "$config_directory/topology.json"
  generate_bundle --no-data --queries 0 --writes 0 --output "$config_directory"
  "$cutwise" credentials --topology "$config_directory/topology.json"
  (umask 077 && format_manifest "${addresses[@]}" >"$config_directory/cluster.json")
}

# Generates the node's own fragments and those that it replicates, and writes its data directory.
seed_node() {
  local id=$1 data_directory=$2 homes home node_options=()
  homes=$("$cutwise" seed --bundle "$config_directory" --id "$id" --list-homes)
  for home in $homes; do
    node_options+=(--node "$home")
  done
  temporary_bundle=$(mktemp -d)
  trap 'rm -rf "$temporary_bundle"' EXIT
  generate_bundle "${node_options[@]}" --writes 0 --output "$temporary_bundle"
  "$cutwise" seed --bundle "$temporary_bundle" --id "$id" --data-dir "$data_directory"
}

(($# >= 4)) || print_usage
command=$1 config_directory=$2
shift 2
case $command:$# in
  configure:3) configure_cluster "$@" ;;
  seed:2) seed_node "$@" ;;
  start:*) exec "$cutwise" node --topology "$config_directory/topology.json" --id "$1" --data-dir "$2" --emulate-latency "${@:3}" ;;
  queries:3) generate_bundle --no-data --output "$1" --queries "$2" --writes "$3" ;;
  *) print_usage ;;
esac
