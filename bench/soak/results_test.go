package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/verify/swarm"
)

func TestEachKindOfGrowthFailsItsOwnFinding(t *testing.T) {
	for want, grow := range map[string]func(n *node, minute float64){
		"":                         func(n *node, minute float64) { n.databaseBytes += minute * 60 * 8000 * 70 },
		"the database":             func(n *node, minute float64) { n.databaseBytes += minute * 60 * 8000 * 200 },
		"the term":                 func(n *node, minute float64) { n.term += min(minute, 1) },
		"the most resident memory": func(n *node, _ float64) { n.residentBytes *= 3 },
		"memory":                   func(n *node, minute float64) { n.residentBytes += minute * 10 * mib },
		"sessions":                 func(n *node, minute float64) { n.sessionBytes += minute * mib },
		"blobs":                    func(n *node, minute float64) { n.blobBytes += minute * 10 * mib },
		"the log's files":          func(n *node, minute float64) { n.logBytes += minute * 3 * mib },
		"files that no metric":     func(n *node, minute float64) { n.diskBytes += minute * 3 * mib },
		"files that no metric counts": func(n *node, minute float64) { // with the log's, which alone would pass
			n.logBytes, n.diskBytes = n.logBytes+minute*mib*0.8, n.diskBytes+minute*mib*0.3
		},
		"files that no metric counts:": func(n *node, minute float64) { n.diskBytes += min(max(0, minute-27), 1) * 12 * mib }, // late
	} {
		agents := &swarm.GroupReport{Summary: swarm.Summary{AttemptsPerSecond: 8000}}
		s := soak{memoryBytes: 2000 * mib, report: &swarm.Report{Groups: map[string]*swarm.GroupReport{"agents": agents}}}
		for minute := range 31 {
			level := node{term: 2, residentBytes: 1000 * mib, sessionBytes: 16 * mib, blobBytes: 1000 * mib, logBytes: 200 * mib}
			grown := level
			grow(&grown, float64(minute))
			level.diskBytes += level.blobBytes + level.logBytes
			grown.diskBytes += grown.blobBytes + grown.databaseBytes + grown.logBytes
			if minute == 25 {
				grown.diskBytes += 46 * mib // the database is in the middle of writing a table
			}
			s.samples = append(s.samples, sample{at: time.Duration(minute) * time.Minute, nodes: []node{level, grown}})
		}
		s.judgeSamples()
		failed := slices.DeleteFunc(s.findings.lines, func(line string) bool { return !strings.HasPrefix(line, "FAIL") })
		if len(failed) != min(len(want), 1) || want != "" && !strings.HasPrefix(failed[0], "FAIL  "+want) {
			t.Errorf("want only %q to fail, got %q", want, failed)
		}
	}
}
