package hosts

import (
	"iter"
	"maps"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// A Sighting is where, when and under which member ID a node was last heard from.
type Sighting struct {
	Address  string
	At       time.Time
	memberID cluster.MemberID // 0 if it was not running Raft
	holds    bool             // the latest tenure that had been granted
}

func (s Sighting) justAt(address string) bool {
	return s.Address == address && time.Since(s.At) < timing.SilentAfter
}

// Saw notes the sender of a message that was admitted, once any tenure has been granted to it.
func (r *Register) Saw(s Speaker) {
	r.admitted[s.Node] = Sighting{s.Address, time.Now(), s.MemberID, s.Tenure == r.Granted(s.Node)}
}

// SawStalled notes a heartbeat which says that its sender's disk has stalled.
func (r *Register) SawStalled(node cluster.NodeID, address string) {
	r.stalled[node] = Sighting{Address: address, At: time.Now()}
}

// SawUncounted notes a reply that did not count toward a proof.
func (r *Register) SawUncounted(node cluster.NodeID, address string) {
	r.uncounted[node] = Sighting{Address: address, At: time.Now()}
}

// Last returns the latest sighting of a node, which is zero if there is none.
func (r *Register) Last(node cluster.NodeID) Sighting { return r.admitted[node] }

// Sightings yields the latest of each node.
func (r *Register) Sightings() iter.Seq2[cluster.NodeID, Sighting] { return maps.All(r.admitted) }

// Running reports whether a member ID has been heard from lately.
func (r *Register) Running(memberID cluster.MemberID) bool {
	last := r.admitted[memberID.Node()]
	return last.memberID == memberID && time.Since(last.At) < timing.SilentAfter
}

// Address returns where a node was last heard from, or else where the map puts it.
func (r *Register) Address(id cluster.NodeID) string {
	if last, ok := r.admitted[id]; ok {
		return last.Address
	}
	for _, n := range r.directory.Map().AllNodes() {
		if n.ID == id {
			return n.Address
		}
	}
	return ""
}
