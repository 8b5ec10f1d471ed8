// Package route chooses which nodes to ask about a partition, and asks them.
//
// Any replica's answer is right as of the position that it names, so the choice here affects
// only time. A node that is slow, behind or dead costs one short wait, and is then asked last.
package route

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

// penaltyFor is how long a peer is asked last after it has been slow or behind.
const penaltyFor = time.Second

// A Router asks other nodes' replicas on behalf of one node. Set its exported fields before use.
type Router struct {
	Self      cluster.Node
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	// Silent returns the nodes from which the leader has not heard lately.
	Silent func() []cluster.NodeID
	// Local reports whether this node has an up-to-date replica of a partition.
	Local func(partition int) bool

	// These are what it has lately seen of the others' answers.
	callNanos atomic.Int64 // a moving average
	// penalties has when each peer last failed, by address. The map is never changed, and a race loses one failure at worst.
	penalties atomic.Value
	rations   rations
}

// Took notes how long a node took to answer a call that was not hedged.
func (r *Router) Took(address string, took time.Duration) {
	if took > r.HedgeAfter() {
		r.Failed(address)
	}
	r.answered(address, address, took)
}

// answered notes who answered a query, and who was asked first.
func (r *Router) answered(first, from string, took time.Duration) {
	if r.rations.noteAnswer(from); from != first {
		r.Failed(first)
		return
	}
	r.callNanos.Add((int64(min(took, timing.MaxHedge)) - r.callNanos.Load()) / 64)
}

// Failed has a node asked last for a while.
func (r *Router) Failed(address string) {
	next := map[string]time.Time{}
	maps.Copy(next, r.failures())
	maps.DeleteFunc(next, func(_ string, at time.Time) bool { return time.Since(at) >= penaltyFor })
	next[address] = time.Now()
	r.penalties.Store(next)
}

func (r *Router) failures() map[string]time.Time {
	failures, _ := r.penalties.Load().(map[string]time.Time)
	return failures
}

// penalty returns for how much longer a node is asked last.
func (r *Router) penalty(address string) time.Duration {
	if at, failed := r.failures()[address]; failed {
		return max(0, penaltyFor-time.Since(at))
	}
	return 0
}

// HedgeAfter is how long one replica has before the next is asked too. It grows when all peers are slow,
// because of this node or the network. Asking twice would then only add to the load.
func (r *Router) HedgeAfter() time.Duration {
	return min(max(3*time.Duration(r.callNanos.Load()), timing.MinHedge), timing.MaxHedge)
}

// Sources returns the addresses of a partition's other replicas that the leader is
// hearing from. Those in this node's zone come first, since traffic between zones is slow and is paid for.
// The leader, which every request waits for, is the last of those or of the others. After them come the nodes that the leader finds slow.
// Last of all are peers that have just failed this node, the latest last.
//
// Otherwise they are in random order, or, if steady, nearest first. Each node then asks few
// others, and its calls share packets.
func (r *Router) Sources(partition int, steady bool) []string {
	m := r.Directory.Map()
	leader, _ := r.Directory.Leader()
	replicas := m.NearestFirst(&r.Self, m.Partitions[partition].Replicas)
	if !steady {
		rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	}
	cost := func(id cluster.NodeID) (cost int) {
		if r.Directory.Slow(id) {
			cost += 4
		}
		if m.Node(id).Zone != r.Self.Zone {
			cost += 2
		}
		if id == leader.Node {
			cost++
		}
		return cost
	}
	slices.SortStableFunc(replicas, func(a, b cluster.NodeID) int { return cost(a) - cost(b) })
	addresses := make([]string, 0, len(replicas))
	for _, id := range replicas {
		if id != r.Self.ID && !slices.Contains(r.Silent(), id) {
			addresses = append(addresses, m.Node(id).Address)
		}
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return cmp.Compare(r.penalty(a), r.penalty(b)) })
	return addresses
}
