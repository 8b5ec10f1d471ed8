package feed

import (
	"testing"
	"time"

	"readgate/internal/core/cluster"
)

func TestNodesAreFedInTheirZoneAndElseNotByTheRelay(t *testing.T) {
	for _, zones := range [][]string{{""}, {"a", "b", "c"}} {
		m := &cluster.Map{Epoch: 1, Formed: true, Groups: []cluster.Group{{ID: 1, Partition: cluster.Partition{Replicas: []cluster.NodeID{27, 28, 29}, Incoming: cluster.NoNode}}}}
		m.Settings.Replicas = 3
		for id := range 30 {
			m.Nodes = append(m.Nodes, cluster.Node{ID: cluster.NodeID(id), Zone: zones[id%len(zones)]})
		}
		directory, fed := cluster.NewDirectory(time.Now), map[cluster.NodeID]int{}
		directory.Learn(cluster.Stamp{}, m)
		for _, n := range m.Nodes[:27] {
			p := &Source{Config: Config{Self: n, Directory: directory, Silent: func() []cluster.NodeID { return nil }}}
			holders := p.Holders(1)
			if holders[0].Zone != n.Zone || len(zones) == 1 && holders[2].ID != m.Relays(n.ID, nil)[0].Node {
				t.Errorf("with zones %q, node %d asks %d, %d and %d", zones, n.ID, holders[0].ID, holders[1].ID, holders[2].ID)
			}
			if fed[holders[0].ID]++; fed[holders[0].ID] > 15 {
				t.Fatalf("with zones %q, the holders feed %v", zones, fed)
			}
		}
	}
}
