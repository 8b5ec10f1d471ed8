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
	layout    atomic.Pointer[layout]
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
	r.callNanos.Add((int64(min(took, 2*r.HedgeAfter())) - r.callNanos.Load()) / 64)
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
	ranked := r.rank(make([]source, 0, usualReplicas), partition, steady)
	addresses := make([]string, len(ranked))
	for i := range ranked {
		addresses[i] = ranked[i].address
	}
	return addresses
}

// Source returns the first of a partition's steady Sources, if it has any. It allocates nothing.
func (r *Router) Source(partition int) (address string, ok bool) {
	ranked := r.rank(make([]source, 0, usualReplicas), partition, true)
	if len(ranked) == 0 {
		return "", false
	}
	return ranked[0].address, true
}

const usualReplicas = 5

// A source is another node's replica.
type source struct {
	id      cluster.NodeID
	address string
	cost    int
	penalty time.Duration
}

// rank appends a partition's sources to an empty list, in order.
func (r *Router) rank(ranked []source, partition int, steady bool) []source {
	leader, _ := r.Directory.Leader()
	for _, s := range r.nearestFirst(partition) {
		if s.id == leader.Node {
			s.cost++
		}
		if r.Directory.Slow(s.id) {
			s.cost += 4
		}
		if s.penalty = r.penalty(s.address); !slices.Contains(r.Silent(), s.id) {
			ranked = append(ranked, s)
		}
	}
	if !steady {
		rand.Shuffle(len(ranked), func(i, j int) { ranked[i], ranked[j] = ranked[j], ranked[i] })
	}
	slices.SortStableFunc(ranked, func(a, b source) int { return cmp.Or(cmp.Compare(a.penalty, b.penalty), a.cost-b.cost) })
	return ranked
}

// A layout is what one map says about each partition's sources.
type layout struct {
	of      *cluster.Map
	sources [cluster.MaxPartitions]atomic.Pointer[[]source]
}

// nearestFirst returns a partition's sources, with the cost of their zones. The caller must not change them.
func (r *Router) nearestFirst(partition int) []source {
	m, l := r.Directory.Map(), r.layout.Load()
	if l == nil || l.of != m {
		l = &layout{of: m}
		r.layout.Store(l)
	}
	if known := l.sources[partition].Load(); known != nil {
		return *known
	}
	var sources []source
	for _, id := range m.NearestFirst(&r.Self, m.Partitions[partition].Replicas) {
		s := source{id: id, address: m.Node(id).Address}
		if m.Node(id).Zone != r.Self.Zone {
			s.cost = 2
		}
		if id != r.Self.ID {
			sources = append(sources, s)
		}
	}
	l.sources[partition].Store(&sources)
	return sources
}
