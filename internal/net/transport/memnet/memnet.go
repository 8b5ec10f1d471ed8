// Package memnet is a network in memory, for tests, with every fault that
// transport.Network allows. It runs inside testing/synctest.
//
// Each lane between two addresses draws from a random stream of its own, so the
// fate of its nth frame follows from the seed, however goroutines interleave.
package memnet

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"readgate/internal/net/transport"
)

// Conditions say what happens to frames on their way. Under the zero value each
// lane delivers all of its frames, at once and in order.
type Conditions struct {
	// Each frame takes Delay plus up to Jitter, without passing another.
	Delay, Jitter time.Duration
	// The chances that a frame is lost, delivered twice, or passed by later ones.
	Loss, Duplicate, Reorder float64
	// Straggle is the most that a duplicate or a passed frame is late by. The
	// default is 10 ms.
	Straggle time.Duration
}

// A Net joins endpoints. Close every endpoint, or the Net, to end its goroutines.
type Net struct {
	seed uint64

	mu         sync.Mutex // guards the Net, and all its endpoints and inboxes
	endpoints  map[string]*Endpoint
	conditions Conditions
	special    map[path]Conditions
	cut        map[path]bool
	streams    map[route]*rand.Rand
}

type path struct{ from, to string }

type route struct {
	path
	lane transport.Lane
}

// New returns a network without faults.
func New(seed uint64) *Net {
	return &Net{
		seed:      seed,
		endpoints: map[string]*Endpoint{},
		special:   map[path]Conditions{},
		cut:       map[path]bool{},
		streams:   map[route]*rand.Rand{},
	}
}

// Attach returns a new endpoint at address. An earlier one there crashes.
func (n *Net) Attach(address string) *Endpoint {
	n.mu.Lock()
	defer n.mu.Unlock()
	if old := n.endpoints[address]; old != nil {
		old.stop(true)
	}
	e := &Endpoint{net: n, address: address, inboxes: map[route]*inbox{}, packets: map[string]transport.Packets{}, stopped: make(chan struct{})}
	n.endpoints[address] = e
	return e
}

// SetConditions sets the conditions between all addresses.
func (n *Net) SetConditions(c Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conditions = c
	clear(n.special)
}

// SetPath sets the conditions from one address to another, until SetConditions.
func (n *Net) SetPath(from, to string, c Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.special[path{from, to}] = c
}

// Cut silently drops all that one address sends to another, one way, until Heal.
func (n *Net) Cut(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[path{from, to}] = true
}

// Partition cuts every path between different sides, both ways.
func (n *Net) Partition(sides ...[]string) {
	all := slices.Concat(sides...)
	for _, side := range sides {
		for _, from := range side {
			for _, to := range all {
				if !slices.Contains(side, to) {
					n.Cut(from, to)
				}
			}
		}
	}
}

// Heal mends every cut.
func (n *Net) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
}

// Pause holds back all frames to and from the endpoint at address.
func (n *Net) Pause(address string) { n.at(address, func(e *Endpoint) { e.paused = true }) }

// Resume lets the frames go that Pause held back.
func (n *Net) Resume(address string) { n.at(address, (*Endpoint).resume) }

// Crash ends the endpoint at address as if its process were killed: it sends and
// receives no more, its peers are told Lost, and their sends to it fail.
func (n *Net) Crash(address string) { n.at(address, func(e *Endpoint) { e.stop(true) }) }

// PowerOff is like Crash, but the peers are told nothing and their frames vanish.
func (n *Net) PowerOff(address string) { n.at(address, func(e *Endpoint) { e.stop(false) }) }

// Close crashes every endpoint.
func (n *Net) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range n.endpoints {
		e.stop(false)
	}
}

func (n *Net) at(address string, do func(*Endpoint)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e := n.endpoints[address]; e != nil {
		do(e)
	}
}

func (n *Net) conditionsOn(p path) Conditions {
	if c, ok := n.special[p]; ok {
		return c
	}
	return n.conditions
}

func (n *Net) stream(r route) *rand.Rand {
	if n.streams[r] == nil {
		h := fnv.New64a()
		_, _ = h.Write(append([]byte(r.from+"\x00"+r.to), byte(r.lane)))
		n.streams[r] = rand.New(rand.NewPCG(n.seed, h.Sum64()))
	}
	return n.streams[r]
}

// Pace implements transport.Network. Frames here share nothing, so none waits.
func (e *Endpoint) Pace(time.Duration) {}
