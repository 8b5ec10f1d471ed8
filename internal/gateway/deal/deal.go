// Package deal offers each reader of a list another open entry, so that agents which all take the first do not collide.
//
// Offers are in the leader's memory, and reserve nothing. Losing them, or an answer, costs only collisions.
package deal

import (
	"context"
	"maps"
	"sync"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// Lease is how long an entry is on offer to a session that does not write its list.
	Lease = 30 * time.Second
	// answerWithin is how long a read waits for the leader, which has just ordered it.
	answerWithin = 250 * time.Millisecond
	// maxOpen bounds the entries of one list that are dealt, and maxOffers those of all.
	maxOpen, maxOffers = 4096, 1 << 17
)

// A request ends a session's offer in a list, and asks for the first of some open entries, by their keys.
type request struct {
	list, session readgate.ID
	open          keys
}

func (r *request) Fields(c *wire.Codec) {
	c.Array(r.list[:])
	c.Array(r.session[:])
	r.open.Fields(c)
}

type keys []uint64

func (k *keys) Fields(c *wire.Codec) { wire.Ints(c, (*[]uint64)(k)) }

type offer struct {
	session readgate.ID
	until   time.Time
}

// A Dealer is one node's end of dealing. Every node has one, and they ask the leader's.
type Dealer struct {
	rpc       *rpc.Endpoint
	directory *cluster.Directory

	mu     sync.Mutex
	lists  map[readgate.ID]map[uint64]offer
	offers int
	swept  time.Time
}

// New registers a dealer's handlers.
func New(endpoint *rpc.Endpoint, directory *cluster.Directory) *Dealer {
	d := &Dealer{rpc: endpoint, directory: directory, lists: map[readgate.ID]map[uint64]offer{}}
	rpc.OnCallAsync(endpoint, rpc.Deal, func(r *request, answer func(wire.Message, error)) { answer(new(d.deal(r)), nil) })
	rpc.OnNotice(endpoint, rpc.Undeal, func(_ string, r *request) { d.deal(r) })
	return d
}

// Ask has a session offered the first open entry that is on offer to nobody, and returns those that are on offer to others.
// It returns none if all are, since the agent must not conclude that no work is left.
func (d *Dealer) Ask(ctx context.Context, list, session readgate.ID, open []uint64) map[uint64]bool {
	var others keys
	leader, alive := d.directory.Leader()
	if !alive || len(open) == 0 || d.rpc.Call(ctx, answerWithin, leader.Address, rpc.Deal, &request{list, session, open[:min(len(open), maxOpen)]}, &others) != nil {
		return nil
	}
	offered := make(map[uint64]bool, len(others))
	for _, key := range others {
		offered[key] = true
	}
	return offered
}

// Wrote ends a session's offer in a list.
func (d *Dealer) Wrote(list, session readgate.ID) {
	if leader, alive := d.directory.Leader(); alive {
		d.rpc.Notify(leader.Address, rpc.Undeal, &request{list: list, session: session})
	}
}

func (d *Dealer) deal(r *request) (others keys) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if now.Sub(d.swept) > Lease {
		for list := range d.lists {
			d.end(list, now, readgate.ID{})
		}
		d.swept = now
	}
	d.end(r.list, now, r.session)
	offers, dealt := d.lists[r.list], false
	for _, key := range r.open {
		if o, taken := offers[key]; taken && o.session != r.session {
			others = append(others, key)
		} else if !dealt && d.offers < maxOffers {
			if offers == nil {
				offers = map[uint64]offer{}
				d.lists[r.list] = offers
			}
			offers[key], dealt = offer{r.session, now.Add(Lease)}, true
			d.offers++
		}
	}
	if !dealt {
		return nil
	}
	return others
}

// end drops a list's offers that are over, and that of one session.
func (d *Dealer) end(list readgate.ID, now time.Time, session readgate.ID) {
	offers := d.lists[list]
	d.offers -= len(offers)
	maps.DeleteFunc(offers, func(_ uint64, o offer) bool { return o.session == session || now.After(o.until) })
	if d.offers += len(offers); len(offers) == 0 {
		delete(d.lists, list)
	}
}
