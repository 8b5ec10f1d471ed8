package route

import (
	"sync"
	"time"

	"readgate/internal/base/timing"
)

// While all of a partition's replicas lag, requests for it pile up on every gateway, and each asks again and again.
// In a large cluster those calls alone fill the replicas' machines, which then never catch up.
// So a peer that has been behind or slow for maxSetbacks calls in a row gets one call in timing.MinHedge, until it answers one.
const maxSetbacks = 16

// rations has the peers whose last call came to nothing. The zero value has none.
type rations struct {
	mu    sync.Mutex
	peers map[string]ration
}

type ration struct {
	setbacks int
	asked    time.Time
}

func (r *rations) noteSetback(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers == nil {
		r.peers = map[string]ration{}
	}
	p := r.peers[address]
	p.setbacks++
	r.peers[address] = p
}

func (r *rations) noteAnswer(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.peers, address)
}

// take reports whether a peer may be asked now.
func (r *rations) take(address string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peers[address]
	if p.setbacks < maxSetbacks {
		return true
	}
	if time.Since(p.asked) < timing.MinHedge {
		return false
	}
	p.asked = time.Now()
	r.peers[address] = p
	return true
}
