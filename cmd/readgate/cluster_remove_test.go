package main

import (
	"strings"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

func TestARemovalThatCannotEndSaysWhy(t *testing.T) {
	for says, change := range map[string]func(*node.Status){
		"":                                func(*node.Status) {},
		"readgate cluster drain 3 --undo": func(s *node.Status) { s.Nodes[3].Drained = true },
		"start node 3":                    func(s *node.Status) { s.Nodes[3].Up = false },
		"no leader":                       func(s *node.Status) { s.Leader = cluster.NoNode },
	} {
		s := &node.Status{Replicas: 3, Nodes: []node.Summary{{ID: 0, Up: true}, {ID: 1, Up: true}, {ID: 2, Leaving: true, Partitions: 9}, {ID: 3, Up: true}}}
		change(s)
		if got := obstacleToRemoval(s); !strings.Contains(got, says) || (got == "") != (says == "") {
			t.Errorf("it says %q, and not %q", got, says)
		}
	}
}

func TestAWaitSaysOnceThatNothingMoves(t *testing.T) {
	var out strings.Builder
	w, start := progressLines{out: &out}, time.Now()
	for _, after := range []time.Duration{0, time.Second, stillAfter, 2 * stillAfter} {
		w.show("Node 2 holds 9 partitions.", start.Add(after))
	}
	w.show("Node 2 holds 8 partitions.", start.Add(3*stillAfter))
	if lines := strings.Split(strings.TrimSpace(out.String()), "\n"); len(lines) != 3 || !strings.Contains(lines[1], "readgate cluster status") {
		t.Errorf("it printed %q", lines)
	}
}
