package replica

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// minHedge and maxHedge bound how long one replica has before the next is asked too.
	minHedge, maxHedge = 30 * time.Millisecond, 120 * time.Millisecond
	// penaltyFor is how long a peer is asked last after it has been slow or behind.
	penaltyFor = time.Second
)

// peers is what a node has lately seen of the others' answers.
type peers struct {
	callNanos atomic.Int64 // a moving average
	penalty   atomic.Pointer[penalty]
}

type penalty struct {
	address string
	since   time.Time
}

// answered notes who answered a query, and who was asked first.
func (p *peers) answered(first, from string, took time.Duration) {
	if from != first {
		p.failed(first)
		return
	}
	p.callNanos.Add((int64(min(took, maxHedge)) - p.callNanos.Load()) / 64)
}

func (p *peers) failed(address string) { p.penalty.Store(&penalty{address, time.Now()}) }

// hedgeAfter grows when all peers are slow, because of this node or the network.
// Asking twice would then only add to the load.
func (p *peers) hedgeAfter() time.Duration {
	return min(max(3*time.Duration(p.callNanos.Load()), minHedge), maxHedge)
}

// sources returns the addresses of a partition's other replicas that the leader is
// hearing from. Last come the leader, which every request waits for, and a peer that
// has just failed to answer.
//
// The rest are in random order, or, if steady, nearest first. Each node then asks few
// others, and its calls share packets.
func (s *Store) sources(partition int, steady bool) []string {
	m := s.Directory.Map()
	leader, _ := s.Directory.Leader()
	replicas := m.NearestFirst(&s.Self, m.Partitions[partition].Replicas)
	if !steady {
		rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	}
	if i := slices.Index(replicas, leader.Node); i >= 0 {
		replicas = append(slices.Delete(replicas, i, i+1), leader.Node)
	}
	addresses := make([]string, 0, len(replicas))
	for _, id := range replicas {
		if id != s.Self.ID && !slices.Contains(s.Peer.Silent(), id) {
			addresses = append(addresses, m.Node(id).Address)
		}
	}
	if g := s.peers.penalty.Load(); g != nil && time.Since(g.since) < penaltyFor {
		if i := slices.Index(addresses, g.address); i >= 0 {
			addresses = append(slices.Delete(addresses, i, i+1), g.address)
		}
	}
	return addresses
}
