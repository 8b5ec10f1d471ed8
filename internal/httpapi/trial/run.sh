#!/bin/bash
# usage: run.sh SERVER_CPUS CLIENT_CPUS BINARY:FRONT...
# Prints server CPU per request under wrk, for three rounds in turn.
here=$(dirname "$0") server=$1 client=$2
shift 2
for round in 1 2 3; do
  for variant in "$@"; do
    taskset -c "$server" "${variant%:*}" -front "${variant#*:}" & pid=$!
    sleep 0.7
    before=$(awk '{print $14+$15}' /proc/$pid/stat)
    n=$(taskset -c "$client" wrk -t4 -c1000 -d4s -s "$here/mix.lua" http://127.0.0.1:7000 | awk '/Non-2xx/ {print > "/dev/stderr"} /requests in/ {print $1}')
    awk -v b="$before" -v n="$n" -v v="$round ${variant##*/}" '{printf "%s %.2f us/request, %d requests\n", v, ($14+$15-b)*1e4/n, n}' /proc/$pid/stat
    kill $pid; wait $pid 2>/dev/null
  done
done
