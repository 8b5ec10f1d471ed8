package cluster_test

import (
	"testing"

	"readgate/internal/core/cluster"
)

func TestOnlyAProcessThatMayStillRunIsAStray(t *testing.T) {
	runs := cluster.Node{Address: "a", Host: 1, Incarnation: 1}
	for name, c := range map[string]struct {
		before, after cluster.Node
		stray         bool
	}{
		"it is removed":            {runs, cluster.Node{ID: 1}, true},
		"another key":              {runs, cluster.Node{Address: "a", Host: 2, Incarnation: 2}, true},
		"another address":          {runs, cluster.Node{Address: "b", Host: 1, Incarnation: 2}, true},
		"a restart":                {runs, cluster.Node{Address: "a", Host: 1, Incarnation: 2}, false},
		"its key is rotated":       {runs, cluster.Node{Address: "a", Host: 2, Incarnation: 1}, false},
		"a founder's first report": {cluster.Node{Address: "b"}, runs, false},
		"it had begun to stop":     {cluster.Node{Address: "b", Host: 2, Incarnation: 2, Stopping: true}, runs, false},
	} {
		before, after := &cluster.Map{Nodes: []cluster.Node{c.before}}, &cluster.Map{Nodes: []cluster.Node{c.after}}
		if after.LeavesStray(before) != c.stray {
			t.Errorf("%s: it leaves a stray: %t", name, !c.stray)
		}
	}
}
