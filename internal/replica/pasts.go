package replica

import (
	"bytes"
	"context"
	"slices"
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
	// State is an encoded session.State. With the events that Replay gives, it has every event up to At and none after.
	At    readgate.Position
	State []byte
	// From version 10 on, a session that is stored in parts is sent as it is stored. Events then has its later parts.
	// That spares the replica a load, and lets a fork share its pack again.
	Events     []byte
	isSqueezed bool // only on its way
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

// Replay calls apply with each of the events that follow the State.
func (p *Past) Replay(apply func(*event.Header, *event.Event) error) error {
	var d deferred
	c := wire.Reader(p.Events)
	for len(c.Buffer()) > 0 {
		if d.Fields(&c); len(c.Buffer()) == 0 && c.Finish() != nil {
			break
		} else if err := apply(new(d.header()), &d.Event); err != nil {
			return err
		}
	}
	return c.Finish()
}

// expanded returns the past with a plain State, or nil. It may be called on nil.
func (p *Past) expanded(z *squeezer) *Past {
	if p == nil || !p.isSqueezed {
		return p
	}
	var err error
	if p.State, err = z.expand(p.State); err != nil {
		return nil
	}
	p.isSqueezed = false
	return p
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
				done(sh.Indexes[i], past.expanded(&s.squeezer))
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
			room -= len(past.State) + len(past.Events) + keyHashBytes*len(past.Keys)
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
		r.catchUp(request.Session)
		s := r.findSession(request.Session, false, nil)
		defer r.keepOrUnload(request.Session, s)
		// A cutoff is in no part.
		asStored := s.inParts() && s.Active().Position > r.cutoff.Position && r.store.Directory.Version() >= 10
		if !asStored {
			r.loadParts(request.Session, s)
		}
		if s.Active().Position == 0 && mayYetBeQuarantined(r) {
			return
		}
		name = r.probeName(request.Session, s)
		// In the middle of a batch the state is ahead of the replica's position.
		past = &Past{At: max(at, s.Active().Position)}
		if asStored {
			copyParts(r, request.Session, s, past)
		} else {
			past.State = wire.Marshal(&s.State)
		}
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

func copyParts(r *replica, id readgate.ID, s *cachedSession, into *Past) {
	//sim:probe past sent in parts
	into.Events, into.isSqueezed = make([]byte, 0, s.parts.bytes()), s.parts.isSqueezed
	eachPart(r, id, s.parts, func(number uint8, part []byte) {
		if number == 0 {
			into.State = bytes.Clone(part)
		} else {
			into.Events = append(into.Events, part...)
		}
	})
	//sim:plant past-lacks-unsaved-part skip
	into.Events = append(into.Events, s.parts.unsaved...)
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
	if !c.Added(1, slices.ContainsFunc(*p, func(past *Past) bool { return past != nil && (past.isSqueezed || len(past.Events) > 0) })) {
		return
	}
	for _, past := range *p {
		if past != nil {
			c.Bytes(&past.Events)
			c.Bool(&past.isSqueezed)
		}
	}
}
