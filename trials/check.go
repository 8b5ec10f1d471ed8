//go:build linux

package main

import (
	"cmp"
	"math"
	"slices"
)

type readAnswer struct {
	Shard, Version        uint64
	DueNs, StartNs, EndNs int64
}

// commitAnswer holds the reads as the agent saw them, not as the nodes recorded them, so that
// a lost record shows as a wrong verdict.
type commitAnswer struct {
	Shards, Versions      [maxReads]uint64
	Reads, Retries        int
	Target, Position      uint64
	Verdict               verdict
	DueNs, StartNs, EndNs int64
	wasCurrent            bool
}

// check replays the commits in their order and returns how many answers were wrong: a verdict
// that the replay contradicts, positions against real time, or a read that is not linearizable.
func check(reads []readAnswer, commits []commitAnswer) (wrong int) {
	type write struct {
		version          uint64
		startNs, knownNs int64 // knownNs: when it was first acknowledged or seen
	}
	writes := make([][]write, shards)
	current := make([]uint64, shards)
	slices.SortFunc(commits, func(a, b commitAnswer) int { return cmp.Compare(a.Position, b.Position) })
	var latestStartNs int64
	for i := range commits {
		c := &commits[i]
		c.wasCurrent = true
		for j := range c.Reads {
			c.wasCurrent = c.wasCurrent && current[c.Shards[j]] == c.Versions[j]
		}
		if c.Verdict != undecided && c.wasCurrent != (c.Verdict == accepted) ||
			c.EndNs < latestStartNs || i > 0 && c.Position == commits[i-1].Position {
			wrong++
		}
		latestStartNs = max(latestStartNs, c.StartNs)
		if c.Verdict == accepted {
			current[c.Target] = c.Position
			writes[c.Target] = append(writes[c.Target], write{c.Position, c.StartNs, c.EndNs})
		}
	}

	find := func(r readAnswer) (int, bool) {
		return slices.BinarySearchFunc(writes[r.Shard], r.Version, func(w write, v uint64) int { return cmp.Compare(w.version, v) })
	}
	for _, r := range reads {
		if i, ok := find(r); ok && writes[r.Shard][i].startNs <= r.EndNs {
			writes[r.Shard][i].knownNs = min(writes[r.Shard][i].knownNs, r.EndNs)
		} else if r.Version != 0 {
			wrong++
		}
	}
	for _, ws := range writes {
		// To know of a version is to know that all earlier ones were written.
		knownNs := int64(math.MaxInt64)
		for i := len(ws) - 1; i >= 0; i-- {
			knownNs = min(knownNs, ws[i].knownNs)
			ws[i].knownNs = knownNs
		}
	}
	for _, r := range reads {
		next, ok := find(r)
		if ok {
			next++
		}
		if next < len(writes[r.Shard]) && writes[r.Shard][next].knownNs < r.StartNs {
			wrong++
		}
	}
	return wrong
}
