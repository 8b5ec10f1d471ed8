// Package mirror keeps a busy gateway's arena up to date with the shards of other nodes.
//
// A shard that is read seldom changes more often than any one gateway reads it, so a cache that is filled only by reads
// misses in nearly every round, and calls each of its sources. A gateway that has a large share of the cluster's
// requests does better to take all new versions, in a few large answers. See journal/mirror.md.
//
// A mirror passes on only versions that the log has, and never says that one is current. So what it loses,
// repeats or leaves out can cost a read a call, and cannot make an answer wrong.
package mirror

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/replica/route"
	"readgate/internal/storage/arena"
)

const (
	// askEvery lies between two calls to one source. A version that is read sooner is fetched by its read.
	askEvery = 25 * time.Millisecond
	// reviewEvery is how often a gateway decides whether to mirror, and from whom.
	reviewEvery = 500 * time.Millisecond
	// restFor is how long it leaves a source alone that has been slow, or whose versions it had no room for.
	restFor = 10 * time.Second
	// maxGateways is the size of a cluster at which taking every write costs each gateway as much as its misses would.
	maxGateways = 16
	// minLookUps in each review make the calls worth their cost.
	minLookUps = 100
	// One look-up in sampleOneIn is counted, so that the cores seldom share the counter.
	sampleOneIn = 8
)

// Config is what a Mirror needs.
type Config struct {
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	Router    *route.Router
	Bodies    *arena.Arena
	// RecentBytes is the memory for the versions that other nodes have yet to ask for.
	RecentBytes int
}

// A Mirror takes other nodes' new versions, and offers them those of its own.
type Mirror struct {
	Config
	recent  recent
	lookUps atomic.Uint64
	sources map[string]*source // Run owns the map
}

// A source is a node from which the mirror takes some partitions' versions.
type source struct {
	address    string
	partitions cluster.PartitionSet // Run owns it
	// Whoever has set calling owns the rest.
	calling      atomic.Bool
	next         uint64
	restsUntil   time.Time
	kept, wasted int // versions that have come since the arena was last seen to have room
}

// New registers the mirror's handler.
func New(cfg Config) *Mirror {
	m := &Mirror{Config: cfg, sources: map[string]*source{}}
	rpc.OnCallAsync(m.RPC, rpc.Mirror, m.serve)
	return m
}

// NoteLookUp counts a request of this gateway that needs a shard's content.
func (m *Mirror) NoteLookUp() {
	if rand.N(sampleOneIn) == 0 {
		m.lookUps.Add(sampleOneIn)
	}
}

// Run mirrors whenever that is worth its cost, until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	for position := m.Directory.Stamp().Position; ctx.Err() == nil; {
		lookUps, before := m.lookUps.Swap(0), position
		position = m.Directory.Stamp().Position
		if lookUps < minLookUps || lookUps*maxGateways < uint64(position-before) || m.Directory.Version() < 9 || !m.chooseSources() {
			wait.For(ctx, reviewEvery)
			continue
		}
		for began := time.Now(); time.Since(began) < reviewEvery && wait.For(ctx, askEvery); {
			for _, s := range m.sources {
				if s.calling.CompareAndSwap(false, true) {
					m.ask(s, s.partitions)
				}
			}
		}
	}
}

// chooseSources gives each partition of other nodes to the one that a read would ask, and reports whether there are any.
func (m *Mirror) chooseSources() bool {
	chosen := map[string]*source{}
	for partition := range m.Directory.Map().Partitions {
		if m.Router.Local(partition) {
			continue
		}
		address, ok := m.Router.Source(partition)
		if !ok {
			continue
		}
		if chosen[address] == nil {
			if chosen[address] = m.sources[address]; chosen[address] == nil {
				chosen[address] = &source{address: address}
			}
			chosen[address].partitions = cluster.PartitionSet{}
		}
		chosen[address].partitions.Add(partition)
	}
	m.sources = chosen
	return len(chosen) > 0
}

// ask takes what a source has, in as many calls as that needs, and then clears its calling.
func (m *Mirror) ask(s *source, partitions cluster.PartitionSet) {
	if time.Now().Before(s.restsUntil) {
		s.calling.Store(false)
		return
	}
	m.RPC.Ask(reviewEvery, s.address, rpc.Mirror, &request{partitions, s.next}, func(reply rpc.Reply) {
		a := answers.Get().(*answer)
		defer a.release()
		err := reply.Into(a)
		if err != nil || !m.take(s, a) {
			s.restsUntil = time.Now().Add(restFor)
		}
		if err == nil && a.more {
			m.ask(s, partitions)
		} else {
			s.calling.Store(false)
		}
	})
}

// take puts an answer's versions in the arena. It reports false if that is full, and most of what comes is for shards that it lacks.
func (m *Mirror) take(s *source, a *answer) bool {
	const together, enoughToTell = 32, 1024
	s.next = a.next
	for i := range a.versions {
		if i%together == 0 {
			expect(m.Bodies, a.versions[i:min(i+together, len(a.versions))])
		}
		if a.versions[i].keepIn(m.Bodies) {
			s.kept++
		} else {
			s.wasted++
		}
	}
	full := !m.Bodies.HasRoom()
	if full && s.kept+s.wasted < enoughToTell {
		return true
	}
	worthwhile := !full || s.kept >= s.wasted
	s.kept, s.wasted = 0, 0
	return worthwhile
}

func expect(bodies *arena.Arena, versions []version) {
	for i := range versions {
		bodies.Expect(versions[i].shard)
	}
	for i := range versions {
		bodies.ExpectChunk(versions[i].shard)
	}
}
