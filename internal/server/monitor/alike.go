package monitor

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/node"
)

// A node that fails /routez loses its agents to the others. That helps only if those are better off. If all fail together,
// a balancer drops its connections or moves every agent, and the cluster then meets a handshake and a cold session with each request.

const (
	// A node asks so many others at most, for alikeTimeout, and keeps the result for alikeLasts.
	alikeSample, alikeTimeout, alikeLasts = 16, 400 * time.Millisecond, time.Second
	// troubleLasts spans a balancer's checks, and the moments in which a full node has room.
	troubleLasts = 10 * time.Second
)

// A route is what a node's /routez rests on.
type route struct {
	Spared bool `json:"spared"`
	// Troubled is set if it lacks a working sequencer, or room for a connection.
	Troubled bool `json:"troubled"`
	// Busy is set if it has no cores to spare for more agents. It needs version 10.
	Busy bool `json:"busy,omitzero"`
}

// alike is the last result of MostAreTroubled.
type alike struct {
	found atomic.Pointer[time.Time] // when a balancer last found this node troubled

	mu    sync.Mutex
	asked time.Time
	are   bool
}

func (m *Monitor) route() *route {
	found := m.alike.found.Load()
	busy := (m.CoresAreScarce() || node.Refilling(m.node)) && m.node.Gateway().Directory.Version() >= 10
	return &route{m.node.Spared(), m.node.Reasons().Has(node.SharedReasons...) || found != nil && time.Since(*found) < troubleLasts, busy}
}

// MostAreTroubled is for a node that is troubled itself. It reports whether over half of the nodes that take agents are, and
// not this one alone. A node that does not answer counts as well, since this one may be cut off.
func (m *Monitor) MostAreTroubled() bool {
	m.alike.found.Store(new(time.Now()))
	return m.mostAreTroubled()
}

func (m *Monitor) mostAreTroubled() bool {
	a := &m.alike
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.asked) >= alikeLasts {
		a.are, a.asked = m.askIfTroubled(), time.Now()
	}
	return a.are
}

// askForRoutes returns some other nodes' reports. Each is nil if its node has not answered.
func (m *Monitor) askForRoutes() []*report {
	status := m.node.Status()
	others := slices.DeleteFunc(status.Nodes, func(s node.Summary) bool { return s.ID == status.Node })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ctx, cancel := context.WithTimeout(context.Background(), alikeTimeout)
	defer cancel()
	return askEach(ctx, m.node, others[:min(len(others), alikeSample)], question{Route: true})
}

func (m *Monitor) askIfTroubled() bool {
	troubled, well := 1, 0
	for _, r := range m.askForRoutes() {
		switch {
		case r == nil || r.Route == nil || !r.Route.Spared && !r.Route.Troubled:
			well++
		case !r.Route.Spared:
			troubled++
		}
	}
	return troubled > max(1, well)
}
