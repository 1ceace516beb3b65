# Sourced before the examples of a page, with the directory of the binary as its argument.
set -euo pipefail
trap 'echo "failed: $BASH_COMMAND"' ERR
export PATH=$1:$PWD/build/tools:/usr/bin:/usr/sbin PYTHONPATH=$PWD/clients/python
unset MAKEFLAGS
ip link set lo up
server_pids=()

# Runs the command after $1 in the background, and returns once its output matches the pattern $1.
start_server() {
  local log_path
  log_path=$(mktemp --tmpdir="$PWD")
  "${@:2}" &> "$log_path" &
  server_pids+=($!)
  until grep --quiet "$1" "$log_path"; do
    kill -0 $! || { cat "$log_path"; return 1; }
    sleep 0.05
  done
}

stop_servers() {
  for pid in "${server_pids[@]}"; do
    kill "$pid"
    wait "$pid"
  done
  server_pids=()
}

spantree() {
  case "$1 ${2:-}" in
    "cluster up") start_server '^ready' env spantree "$@" ;;
    "node "*) start_server 'running as\|waiting to join' env spantree "$@" ;;
    *) command spantree "$@" ;;
  esac
}

# An error response fails the example.
curl() { command curl --fail --no-progress-meter --noproxy '*' "$@"; }

start_example_cluster() {
  stop_servers
  spantree cluster up --data-dir "$(mktemp --directory --tmpdir="$PWD")" --nodes 3 --base-port 8000
  printf 'link_id,site_a,site_b,cost\n1,10,11,2.5\n2,11,12,4\n3,10,12,9\n' > graph.csv
  spantree import graph.csv > /dev/null
}

expect_output() {
  grep --quiet --fixed-strings -- "$1" example.log || { echo "the output lacks: $1"; return 1; }
}

# PostgreSQL refuses to run as root, so it gets a user namespace in which it has another id.
start_example_database() {
  local directories=(/usr/lib/postgresql/*/bin) as_user=(unshare --map-user=1 --map-group=1)
  export PATH=$PATH:${directories[-1]} PGHOST=127.0.0.1 PGPORT=5432 PGUSER=planner
  "${as_user[@]}" initdb database --no-sync --username=planner --auth=trust > /dev/null
  start_server 'ready to accept' "${as_user[@]}" postgres -D database --wal_level=logical \
    --unix_socket_directories= --listen_addresses=$PGHOST --lc_messages=C
  createdb planning
}

# Waits until the query $1 returns a row, while the last background job runs.
wait_for_sql() {
  until [[ $(psql planning -Atc "SELECT EXISTS ($1)" 2>&1 || true) == t ]]; do
    kill -0 $!
    sleep 0.05
  done
}
