#!/bin/sh
# Runs every trial three times, the designs alternately, and prints a line of JSON for each run.
# Usage: run.sh BINARY DIR > results.jsonl; tables.py turns the results into tables.
binary=$1 dir=$2
trial() { "$binary" -dir "$dir" -measure 3s -seed "$seed" "$@" || echo "failed: $*" >&2; }

for seed in 1 2 3; do
	for pace in 2 0; do for nodes in 3 12; do for load in 1 3; do for rtt in 0 2.3; do
		for design in records=quorum records=groups records=log validation=vote; do
			trial "-$design" -pace-ms $pace -nodes $nodes -load $load -rtt-ms $rtt
		done
	done; done; done; done
	for nodes in 3 12; do
		set -- -pace-ms 2 -rtt-ms 2.3 -nodes $nodes
		for records in quorum groups log; do trial "$@" -records $records -reads-only; done
		trial "$@" -validation vote3
		trial "$@" -records groups -partitions 12
		trial "$@" -records quorum -overlap=false
		for load in 6 10; do for records in quorum log; do trial "$@" -records $records -load $load; done; done
	done
	for records in quorum log; do trial -pace-ms 2 -rtt-ms 2.3 -nodes 24 -records $records; done
done
