package replica

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// A Past is all that a gateway needs to go on applying a session's events by itself.
type Past struct {
	// State is the encoded session.State, with every event up to At and none after.
	At    readgate.Position
	State []byte
	// If KeysListed, Keys has those that the session used between the request's KeysAfter and At.
	KeysListed bool
	Keys       []event.KeyHash
}

// Fields implements wire.Message.
func (p *Past) Fields(c *wire.Codec) {
	wire.Int(c, &p.At)
	c.Bytes(&p.State)
	c.Bool(&p.KeysListed)
	wire.Ints(c, &p.Keys)
}

// A PastRequest asks for a session's past, as of AtLeast or later.
type PastRequest struct {
	Session            readgate.ID
	AtLeast, KeysAfter readgate.Position
}

// Fields implements wire.Message.
func (q *PastRequest) Fields(c *wire.Codec) {
	c.Array(q.Session[:])
	wire.Int(c, &q.AtLeast)
	wire.Int(c, &q.KeysAfter)
}

const (
	// pastsTimeout can be long, since no request waits for the call.
	pastsTimeout = 500 * time.Millisecond
	// maxPastsBytes is the size past which an answer leaves out the remaining sessions.
	maxPastsBytes = 1 << 20
)

// Pasts fetches some sessions' pasts from few nodes, with one call to each. It does not wait, and
// tries only once. It calls done for each request, on other goroutines, with nil if that failed.
func (s *Store) Pasts(requests []PastRequest, done func(i int, past *Past)) {
	for _, sh := range s.router.ShareOut(len(requests), func(i int) readgate.ID { return requests[i].Session }) {
		go func() {
			for i, past := range s.pastsFrom(sh.Source, route.Pick(sh, requests)) {
				done(sh.Indexes[i], past)
			}
		}()
	}
}

func (s *Store) pastsFrom(source string, requests pastRequests) pasts {
	if source == s.Self.Address {
		return s.pastsHere(s.running, requests)
	}
	var answer pasts
	if s.RPC.Call(s.running, pastsTimeout, source, rpc.Pasts, &requests, &answer) != nil || len(answer) != len(requests) {
		s.router.Failed(source)
		return make(pasts, len(requests))
	}
	return answer
}

func (s *Store) servePasts(ctx context.Context, requests *pastRequests) (*pasts, error) {
	if s.Directory.Map() == nil || s.lagging() {
		return nil, route.ErrBehind
	}
	answer := s.pastsHere(ctx, *requests)
	return &answer, nil
}

func (s *Store) pastsHere(ctx context.Context, requests pastRequests) pasts {
	var latest readgate.Position
	for _, request := range requests {
		latest = max(latest, request.AtLeast)
		if r := s.local(request.Session, 0); r != nil && s.ReadsTombstones() { // so that the disk has all the names at once
			new(r.tombstones.Probe(request.Session)).Prefetch()
		}
	}
	s.applied.Await(ctx, uint64(latest), timing.MinHedge)
	answer, room := make(pasts, len(requests)), maxPastsBytes
	for i, request := range requests {
		if r := s.local(request.Session, request.AtLeast); r != nil && room > 0 {
			answer[i] = r.past(request)
		}
		if past := answer[i]; past != nil {
			room -= len(past.State) + keyHashBytes*len(past.Keys)
		}
	}
	return answer
}

// past returns a session's past. It returns nil if a gateway could not judge by that alone: in a
// quarantine or a restore, or if the name has a tombstone.
func (r *replica) past(request PastRequest) (past *Past) {
	if empty, ok := emptyPast(r, request); ok {
		return &empty
	}
	var name nameProbe
	err := r.with(func() {
		if !givesPasts(r) {
			return
		}
		at := r.position()
		s := r.session(request.Session, false)
		defer r.keepOrUnload(request.Session, s)
		if s.Active().Position == 0 && mayYetBeQuarantined(r) {
			return
		}
		name = r.probeName(request.Session, s)
		// In the middle of a batch the state is ahead of the replica's position.
		past = &Past{At: max(at, s.Active().Position), State: wire.Marshal(&s.State)}
		past.Keys, past.KeysListed = r.keysSince(request.Session, &s.keys, request.KeysAfter)
	})
	if err != nil || past == nil {
		return nil
	}
	standing, err := r.standingOf(&name)
	//sim:plant kept-view-ignores-tombstone false 2
	if err != nil || standing.pruned {
		return nil
	}
	if standing.unlistedKeys {
		past.Keys, past.KeysListed = nil, false
	}
	return past
}

func givesPasts(r *replica) bool {
	m := r.store.Directory.Map()
	return !r.inQuarantine(m) && m.Settings.Awaits == 0
}

// mayYetBeQuarantined reports whether a session that has had no event here may have had its first in a quarantine.
// That prunes it for good, and a map can say that the quarantine is over before the log has brought the event.
func mayYetBeQuarantined(r *replica) bool { return r.store.Directory.Map().Settings.Floor != 0 }

type pastRequests []PastRequest

func (r *pastRequests) Fields(c *wire.Codec) { wire.Slice(c, (*[]PastRequest)(r)) }

type pasts []*Past

func (p *pasts) Fields(c *wire.Codec) {
	for i := range wire.Len(c, (*[]*Past)(p)) {
		wire.Optional(c, &(*p)[i])
	}
}
