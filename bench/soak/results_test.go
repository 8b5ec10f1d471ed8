package main

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/verify/swarm"
)

func TestEachKindOfGrowthFailsItsOwnFindings(t *testing.T) {
	const log, both, others = "the log's files", "those and the files", "files that no metric"
	only := func(minute, at float64) float64 { return max(0, 1-(minute-at)*(minute-at)) }
	for name, c := range map[string]struct {
		want []string
		grow func(n *node, minute float64)
	}{
		"tombstones":   {nil, func(n *node, minute float64) { n.databaseBytes += minute * 60 * 8000 * 16 }},
		"the database": {[]string{"the database"}, func(n *node, minute float64) { n.databaseBytes += minute * 60 * 8000 * 40 }},
		"the term":     {[]string{"the term"}, func(n *node, minute float64) { n.term += min(minute, 1) }},
		"the budget":   {[]string{"the most resident memory"}, func(n *node, _ float64) { n.residentBytes *= 3 }},
		"memory":       {[]string{"memory"}, func(n *node, minute float64) { n.residentBytes += minute * 10 * mib }},
		"sessions":     {[]string{"sessions"}, func(n *node, minute float64) { n.sessionBytes += minute * mib }},
		"blobs":        {[]string{"blobs"}, func(n *node, minute float64) { n.blobBytes += minute * 10 * mib }},
		"the log":      {[]string{log, both}, func(n *node, minute float64) { n.logBytes += minute * 3 * mib }},
		"other files":  {[]string{both, others}, func(n *node, minute float64) { n.diskBytes += minute * 3 * mib }},
		"both, of which either would pass": {[]string{both, others}, func(n *node, minute float64) {
			n.logBytes, n.diskBytes = n.logBytes+minute*mib*0.8, n.diskBytes+minute*mib*0.4
		}},
		"a late leak":  {[]string{both, others}, func(n *node, minute float64) { n.diskBytes += min(max(0, minute-27), 1) * 12 * mib }},
		"a late spike": {[]string{both}, func(n *node, minute float64) { n.diskBytes += only(minute, 25) * 12 * mib }},
		"a leak behind an early spike": {[]string{others}, func(n *node, minute float64) {
			n.diskBytes += (only(minute, 5)*46 + min(max(0, minute-27), 1)*12) * mib
		}},
	} {
		agents := &swarm.GroupReport{Summary: swarm.Summary{AttemptsPerSecond: 8000}}
		s := soak{memoryBytes: 2000 * mib, report: &swarm.Report{Groups: map[string]*swarm.GroupReport{"agents": agents}}}
		for minute := range 31 {
			level := node{term: 2, residentBytes: 1000 * mib, sessionBytes: 16 * mib, blobBytes: 1000 * mib, logBytes: 200 * mib}
			grown := level
			c.grow(&grown, float64(minute))
			level.diskBytes += level.blobBytes + level.logBytes
			grown.diskBytes += grown.blobBytes + grown.databaseBytes + grown.logBytes
			s.samples = append(s.samples, sample{at: time.Duration(minute) * time.Minute, nodes: []node{level, grown}})
		}
		s.judgeSamples()
		failed := slices.DeleteFunc(s.findings.lines, func(line string) bool { return !strings.HasPrefix(line, "FAIL") })
		if !slices.EqualFunc(failed, c.want, func(line, want string) bool { return strings.HasPrefix(line, "FAIL  "+want) }) {
			t.Errorf("%s: want only %q to fail, got %q", name, c.want, failed)
		}
	}
}

func TestASampleWaitsForATableToBeWrittenAndKeepsALeak(t *testing.T) {
	for _, leakedMiB := range []float64{0, 12} {
		synctest.Test(t, func(t *testing.T) {
			written := time.Now().Add(time.Second)
			n, err := settled(func() (node, error) {
				n := node{diskBytes: (46 + leakedMiB) * mib}
				if time.Now().After(written) {
					n.databaseBytes = 46 * mib
				}
				return n, nil
			})
			if got := uncounted(n); got != leakedMiB || err != nil {
				t.Errorf("%v MiB are not counted, want %v: %v", got, leakedMiB, err)
			}
		})
	}
}
