#!/usr/bin/env bash
# Starts a local cluster, imports a generated graph, runs one workload, verifies it and prints the
# p99.9 lag last. Versions are compared through this script: its options and that line are stable.
set -euo pipefail

print_usage() {
  cat <<USAGE
usage: bench/run.sh WORKLOAD [OPTION]...

'spantree bench --help' lists the workloads and the graphs.

  --sites N          sites in the graph, with about 10 links each (default 100000)
  --graph NAME       another graph than the workload's default
  --seed N           (default: random)
  --duration S       seconds of load (default 30)
  --nodes N          processes in the cluster (default 3)
  --roles LIST       the roles of these N nodes, as for 'spantree cluster up'
  --node-cores LIST  confine the nodes to these cores, as for 'taskset -c'
  --second-run ARGS  then run 'spantree bench' with ARGS on the same cluster, into DIR/second
  --tls              use mutual TLS, HTTPS and tokens
  --base-port P      the cluster uses ports P to P + 4N - 1 (default 17400)
  --binary FILE      (default build/release/bin/spantree)
  --output-dir DIR   keep the results, the records and the nodes' logs there

Other options, such as --update-rate and --query-rate, go to 'spantree bench'. The graph and the
data directories are created under TMPDIR and removed at the end.
USAGE
}

case ${1-} in
  -h | --help) print_usage; exit 0 ;;
  '' | -*) print_usage >&2; exit 2 ;;
esac

workload_arguments=("$1")
shift
site_count=100000
seed=$SRANDOM
duration_s=30
node_count=3
base_port=17400
binary=$(dirname "$0")/../build/release/bin/spantree
output_directory=
uses_tls=false
cluster_arguments=()
cluster_prefix=()
bench_arguments=()
second_run_arguments=()
while [[ $# -gt 0 ]]; do
  case $1 in
    --*=*) set -- "${1%%=*}" "${1#*=}" "${@:2}"; continue ;;
    --sites) site_count=${2:?--sites needs a value} ;;
    --graph) workload_arguments+=("$1" "${2:?--graph needs a value}") ;;
    --seed) seed=${2:?--seed needs a value} ;;
    --duration) duration_s=${2:?--duration needs a value} ;;
    --nodes) node_count=${2:?--nodes needs a value} ;;
    --roles) cluster_arguments+=("$1" "${2:?--roles needs a value}") ;;
    --node-cores) cluster_prefix=(taskset -c "${2:?--node-cores needs a value}") ;;
    --second-run) read -ra second_run_arguments <<<"${2:?--second-run needs a value}" ;;
    --tls) uses_tls=true; shift; continue ;;
    --base-port) base_port=${2:?--base-port needs a value} ;;
    --binary) binary=${2:?--binary needs a value} ;;
    --output-dir) output_directory=${2:?--output-dir needs a value} ;;
    *) bench_arguments+=("$1"); shift; continue ;;
  esac
  shift 2
done
workload_arguments+=(--sites "$site_count" --seed "$seed")
if [[ ! -x $binary ]]; then
  echo "error: $binary is not executable; run 'make build' first" >&2
  exit 1
fi

scratch_directory=$(mktemp -d -t spantree-bench.XXXXXX)
output_directory=${output_directory:-$scratch_directory/output}
cluster_log=$output_directory/cluster.log
cluster_pid=

clean_up() {
  local exit_status=$?
  set +e
  if [[ -n $cluster_pid ]]; then
    kill "$cluster_pid" 2>/dev/null
    wait "$cluster_pid"
    cp "$scratch_directory"/cluster/*.log "$output_directory" 2>/dev/null
    if [[ $exit_status -ne 0 ]]; then tail -n 5 "$output_directory"/*.log >&2; fi
  fi
  rm -rf "$scratch_directory"
}
trap clean_up EXIT

create_credentials() {
  local directory=$scratch_directory/security
  "$binary" security init --dir "$directory" >/dev/null
  cluster_arguments+=(--security-dir "$directory/hosts/localhost")
  SPANTREE_TOKEN=$(<"$directory/write.token")
  export SPANTREE_TOKEN SPANTREE_CA_FILE=$directory/ca.crt
}

start_cluster() {
  : >"$cluster_log"
  "${cluster_prefix[@]}" "$binary" cluster up --data-dir "$scratch_directory/cluster" \
    --nodes "$node_count" --base-port "$base_port" "${cluster_arguments[@]}" >>"$cluster_log" 2>&1 &
  cluster_pid=$!
  local deadline=$((SECONDS + 120))
  until grep -q '^ready' "$cluster_log"; do
    if ! kill -0 "$cluster_pid" 2>/dev/null || ((SECONDS > deadline)); then
      echo "error: the cluster did not become ready" >&2
      exit 1
    fi
    sleep 0.1
  done
  SPANTREE_ENDPOINTS=$(sed -n 's/^ready //p' "$cluster_log")
  export SPANTREE_ENDPOINTS
}

import_graph() {
  local start_us=${EPOCHREALTIME/[.,]/}
  "$binary" import "$scratch_directory/graph.csv" >&2
  "$binary" total --timeout 600 >/dev/null
  echo "import to first answer: $(((${EPOCHREALTIME/[.,]/} - start_us) / 1000)) ms"
  # The slots reload after a bulk run, which the status shows within 2 s.
  sleep 2
  local deadline=$((SECONDS + 600))
  until [[ $("$binary" status --json) == *'"healthy":true'* ]]; do
    if ((SECONDS > deadline)); then
      echo "error: the cluster did not become healthy after the import" >&2
      exit 1
    fi
    sleep 0.2
  done
}

bench_arguments=("${workload_arguments[@]}" --duration "$duration_s" "${bench_arguments[@]}")
echo "workload: ${bench_arguments[*]} --nodes $node_count"
mkdir -p "$output_directory"
"$binary" generate "${workload_arguments[@]}" --output-dir "$scratch_directory"
if $uses_tls; then create_credentials; fi
start_cluster
import_graph
# The report's last line is the figure, which counts only once the run is verified.
"$binary" bench "${bench_arguments[@]}" --output-dir "$output_directory" |
  tee "$scratch_directory/report.txt" | head -n -1
run_directories=("$output_directory")
if ((${#second_run_arguments[@]} > 0)); then
  run_directories+=("$output_directory/second")
  "$binary" bench "${workload_arguments[@]}" "${second_run_arguments[@]}" \
    --output-dir "$output_directory/second" | head -n -1
fi
python3 "$(dirname "$0")/report_memory.py" "$scratch_directory/cluster/cluster.json"
"$binary" status --json >"$output_directory/status.json"
"$binary" verify "$scratch_directory/graph.csv" --run "${run_directories[@]}"
tail -n 1 "$scratch_directory/report.txt"
