package replica

import (
	"bytes"
	"context"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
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

// emptyState is that of a session which has had no event.
var emptyState = wire.Marshal(new(session.State))

// Empty reports whether the session is as if it had had no event.
func (p *Past) Empty() bool { return bytes.Equal(p.State, emptyState) }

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
func (r *replica) past(request PastRequest) *Past {
	var past Past
	var name nameProbe
	if r.with(func() {
		if past, name = r.emptyPast(request); past.State != nil || !r.givesPasts() {
			return
		}
		at := r.position()
		s := r.session(request.Session, false)
		defer r.keepOrUnload(request.Session, s)
		name = r.probeName(request.Session, s)
		// In the middle of a batch the state is ahead of the replica's position.
		past = Past{At: max(at, s.Active().Position), State: wire.Marshal(&s.State)}
		past.Keys, past.KeysListed = r.keysSince(request.Session, &s.keys, request.KeysAfter)
	}) != nil || !r.completePast(&past, &name) {
		return nil
	}
	return &past
}

func (r *replica) givesPasts() bool {
	m := r.store.Directory.Map()
	return !r.inQuarantine(m) && m.Settings.Awaits == 0
}

// emptyPast returns the past from before a session's first event, if that is late enough and the event is still in the backlog, or has yet to come.
// Otherwise the past has no State. It applies no event, and so leaves a new session as cheap for this replica as for the others.
func (r *replica) emptyPast(request PastRequest) (Past, nameProbe) {
	id, at := request.Session, r.position()
	r.expectSession(id)
	//sim:plant known-session-taken-for-new false 2 3
	if !r.givesPasts() || r.cachedSession(id) != nil || r.mayHaveRecord(id) {
		return Past{}, nameProbe{}
	}
	first, found := r.firstInBacklog(id)
	if found {
		at = min(at, first.Position-1)
	}
	// A first event that was placed in a quarantine prunes its session, also if that has been lifted since.
	if at < request.AtLeast || first.restored || !found && r.store.Directory.Map().Settings.Floor != 0 {
		return Past{}, nameProbe{}
	}
	return Past{At: at, State: emptyState, KeysListed: r.listsAllKeys(id)}, r.probeName(id, new(cachedSession))
}

// firstInBacklog returns a session's oldest event there.
func (r *replica) firstInBacklog(id readgate.ID) (first deferred, found bool) {
	r.store.backlogs.Lock()
	newest, entries := r.backlog.buckets[bucketOf(id)].newest, r.backlog.entries
	r.store.backlogs.Unlock()
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	w.events = chainOf(w.events[:0], entries, newest)
	for i := range w.events {
		if w.events[i].Owner == id {
			first, found = w.events[i], true
		}
	}
	return first, found
}

// completePast adds what the tombstones say, and reports whether there is a past to give. The caller does not hold the lock.
func (r *replica) completePast(past *Past, name *nameProbe) bool {
	if past.State == nil {
		return false
	}
	standing, err := r.standingOf(name)
	//sim:plant kept-view-ignores-tombstone false 2
	if err != nil || standing.pruned {
		return false
	}
	if standing.unlistedKeys {
		past.Keys, past.KeysListed = nil, false
	}
	return true
}

type pastRequests []PastRequest

func (r *pastRequests) Fields(c *wire.Codec) {
	for i := range wire.Len(c, (*[]PastRequest)(r)) {
		request := &(*r)[i]
		c.Array(request.Session[:])
		wire.Int(c, &request.AtLeast)
		wire.Int(c, &request.KeysAfter)
	}
}

type pasts []*Past

func (p *pasts) Fields(c *wire.Codec) {
	for i := range wire.Len(c, (*[]*Past)(p)) {
		wire.Optional(c, &(*p)[i])
	}
}
