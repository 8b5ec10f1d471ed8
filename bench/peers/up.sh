#!/usr/bin/env bash
# Starts one baseline on loopback and stays in the foreground. See README.md.
set -euo pipefail

die() { echo "up.sh: $*" >&2; exit 1; }

[[ $# -ge 3 && $1 =~ ^(floor|etcd|valkey|postgres)$ && $3 =~ ^[1-9][0-9]*$ ]] ||
  die "usage: up.sh floor|etcd|valkey|postgres DIR PORT [gateway flags]"
store=$1 port=$3
((port + 399 < 16384)) || die "PORT+399 must be below 16384"
mkdir -p "$2"
dir=$(realpath "$2")
shift 3
src=$(dirname "$(realpath "$0")")
cache=$(realpath -m "${PEERS_CACHE:-${TMPDIR:-/tmp}/readgate-peers-$UID}")
mkdir -p "$cache"
[[ -O $cache ]] || die "$cache belongs to another user; set PEERS_CACHE"
rm -f "$dir/cluster.json"

gateways=() members=() member_signal=KILL backend=
stop() {
  trap '' INT TERM
  # Only this shell's live jobs: the id of a process that died may have been reused.
  local pid signal
  for pid in $(jobs -pr); do
    [[ " ${members[*]} " == *" $pid "* ]] && signal=$member_signal || signal=TERM
    kill -"$signal" "$pid" 2>/dev/null && kill -CONT "$pid" 2>/dev/null || true
  done
  wait 2>/dev/null
}
trap 'stop 2>/dev/null' EXIT
trap 'exit 0' INT TERM

# await WHAT COMMAND...: retries the command until it succeeds, while all that was started lives.
await() {
  local what=$1 deadline=$((SECONDS + 180)) pid
  shift
  until "$@" &>/dev/null; do
    for pid in "${members[@]}" "${gateways[@]}"; do
      kill -0 "$pid" 2>/dev/null || die "a process exited while waiting for $what; see $dir/*.log"
    done
    ((SECONDS < deadline)) || die "timed out waiting for $what; see $dir/*.log"
    sleep 0.1
  done
}

# member INDEX COMMAND...: starts one member of the backend.
member() {
  "${@:2}" &>>"$dir/$store$1.log" &
  members+=($!)
}

# conda NAME SPEC: installs a conda-forge package under the cache, once.
conda() {
  [[ -e $cache/$1/.installed ]] && return
  rm -rf "${cache:?}/$1"
  micromamba create -y -q -p "$cache/$1" -c conda-forge "$2" >&2
  touch "$cache/$1/.installed"
}

(
  flock 9
  go -C "$src" build -buildvcs=false -o "$cache/peers" .
  case $store in
    etcd) go -C "$src/etcd-server" build -buildvcs=false -o "$cache/etcd" go.etcd.io/etcd/server/v3 ;;
    valkey) conda valkey 'valkey-server>=9' ;;
    postgres) conda postgres 'postgresql=18' ;;
  esac
) 9>"$cache/lock"

start_etcd() {
  local i client peer cluster=
  for i in 0 1 2; do
    cluster+=${cluster:+,}m$i=http://127.0.0.1:$((port + 110 + i))
    backend+=${backend:+,}127.0.0.1:$((port + 100 + i))
  done
  for i in 0 1 2; do
    client=http://127.0.0.1:$((port + 100 + i)) peer=http://127.0.0.1:$((port + 110 + i))
    member $i env GOGC=400 "$cache/etcd" --name m$i --data-dir "$dir/etcd$i" \
      --listen-client-urls "$client" --advertise-client-urls "$client" \
      --listen-client-http-urls "http://127.0.0.1:$((port + 120 + i))" \
      --listen-peer-urls "$peer" --initial-advertise-peer-urls "$peer" --initial-cluster "$cluster" \
      --quota-backend-bytes $((32 << 30)) --max-txn-ops 1000000 --max-request-bytes $((10 << 20)) \
      --auto-compaction-mode periodic --auto-compaction-retention 20s --compaction-batch-limit 10000 \
      --log-level error
  done
}

start_valkey() {
  local i role=() bin=$cache/valkey/bin
  for i in 0 1 2; do
    mkdir -p "$dir/valkey$i"
    member $i "$bin/valkey-server" --bind 127.0.0.1 --port $((port + 100 + i)) --dir "$dir/valkey$i" \
      --save '' --appendonly yes --appendfsync always --auto-aof-rewrite-min-size 3gb --rdbcompression no \
      --repl-diskless-sync-delay 0 --repl-backlog-size 256mb --client-output-buffer-limit replica 4gb 0 0 \
      "${role[@]}"
    role=(--replicaof 127.0.0.1 $((port + 100)))
    backend+=${backend:+,}127.0.0.1:$((port + 100 + i))
  done
  replicas_online() { [[ $("$bin/valkey-cli" -p $((port + 100)) info replication | grep -c state=online) == 2 ]]; }
  await "the replicas" replicas_online
}

start_postgres() {
  local i data as=() bin=$cache/postgres/bin primary=(-h 127.0.0.1 -p $((port + 100)) -U peers)
  member_signal=QUIT # immediate shutdown, children included
  if ((UID == 0)); then # PostgreSQL does not run as root
    as=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
    "${as[@]}" test -x "$dir" -a -x "$bin/postgres" || die "the user nobody must be able to reach $dir and $cache"
  fi
  cd "$dir"
  for i in 0 1 2; do
    data=$dir/postgres$i
    if [[ ! -e $data/PG_VERSION ]]; then
      install -d -m 700 "$data"
      ((UID != 0)) || chown nobody "$data"
      if ((i == 0)); then
        "${as[@]}" "$bin/initdb" -D "$data" -U peers -A trust -E UTF8 --locale C --no-data-checksums
      else
        "${as[@]}" "$bin/pg_basebackup" "${primary[@]}" -D "$data" -c fast -C -S standby$i
        "${as[@]}" touch "$data/standby.signal"
      fi >>"$dir/postgres$i.log"
    fi
    member $i "${as[@]}" "$bin/postgres" -D "$data" -p $((port + 100 + i)) \
      -c listen_addresses=127.0.0.1 -c unix_socket_directories= \
      -c primary_conninfo="host=127.0.0.1 port=$((port + 100)) user=peers" -c primary_slot_name=standby$i \
      -c synchronous_standby_names='ANY 1 (*)' -c synchronous_commit=on -c hot_standby=off \
      -c shared_buffers="${PEERS_PG_BUFFERS:-4GB}" -c max_locks_per_transaction=4096 -c work_mem=64MB \
      -c wal_buffers=128MB -c wal_compression=lz4 -c min_wal_size=3GB -c max_wal_size=3GB \
      -c max_slot_wal_keep_size=8GB -c checkpoint_timeout=30min \
      -c autovacuum_naptime=5s -c autovacuum_vacuum_cost_limit=5000
    ((i > 0)) || await "the primary" "$bin/pg_isready" "${primary[@]}"
  done
  standbys_streaming() {
    [[ $("$bin/psql" "${primary[@]}" -XAtc "select count(*) from pg_stat_replication where state = 'streaming'" postgres) == 2 ]]
  }
  await "the standbys" standbys_streaming
  backend=127.0.0.1:$((port + 100))
}

json_string() { local s=${1//\\/\\\\}; printf '"%s"' "${s//\"/\\\"}"; }

count=1
if [[ $store != floor ]]; then
  count=3
  "start_$store"
fi

nodes=
for ((i = 0; i < count; i++)); do
  command=("$cache/peers" --store "$store" --listen "127.0.0.1:$((port + i))" --backend "$backend" "$@")
  mkdir -p "$dir/node$i"
  "${command[@]}" &>>"$dir/node$i.log" &
  gateways+=($!)
  argv=
  for word in "${command[@]}"; do argv+=${argv:+, }$(json_string "$word"); done
  nodes+="${nodes:+, }{\"url\": \"http://127.0.0.1:$((port + i))\", \"pid\": ${gateways[i]},"
  nodes+=" \"dir\": $(json_string "$dir/node$i"), \"command\": [$argv]}"
done
for ((i = 0; i < count; i++)); do
  await "gateway $i" curl -fsS -m 5 --noproxy '*' "http://127.0.0.1:$((port + i))/readyz"
done

extra=("${members[@]}")
if [[ $store == postgres ]]; then # its work is done by child processes
  for pid in "${members[@]}"; do mapfile -t -O ${#extra[@]} extra < <(pgrep -P "$pid"); done
fi
echo "{\"nodes\": [$nodes], \"extra_pids\": [$(IFS=,; echo "${extra[*]}")]}" >"$dir/cluster.json.tmp"
mv "$dir/cluster.json.tmp" "$dir/cluster.json"
echo "$store is ready: $dir/cluster.json"
wait
