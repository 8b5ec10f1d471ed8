#!/bin/sh
# Runs each design with and without commits back to back, for the CPU that a commit adds.
# Usage: pairs.sh BINARY DIR > pairs.jsonl
for seed in 4 5 6; do for nodes in 3 12; do
	for design in "-records quorum -reads-only" "-records quorum" -reads-only "" "-validation vote" "-validation vote3"; do
		# shellcheck disable=SC2086 # a design is several words
		"$1" -dir "$2" -measure 3s -seed $seed -pace-ms 2 -rtt-ms 2.3 -nodes $nodes $design
	done
done; done
