package replica

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// A View is what a commit needs to know of its session and its key.
type View struct {
	session.View
	// At is the position as of which the reads count.
	At readgate.Position
	// Cutoff is the position up to which idle sessions may have been pruned, or forgotten if they had no reads.
	Cutoff readgate.Position
	// Quarantined is set if the session has had no event, and counts as pruned only while the quarantine lasts.
	Quarantined bool
	// Partial is set if reads that have ended since the position asked for may be missing. Those that are there did count.
	Partial bool
	Late    []session.LateFetch
	// Handoff has the copies in place of the reads, in a view to copy. It must not be changed.
	Handoff *event.Handoff
	// Unchanged is set, in place of the session.View and Late, if the session is as the request's gateway knows it. A Past would list its keys.
	Unchanged bool

	// Outcome, if the key has one, was decided at Decided. Otherwise the key has
	// either Expired or was unused as of KeyAt.
	Outcome *event.Outcome
	Decided readgate.Position
	Expired bool
	KeyAt   readgate.Position

	isShort bool // it is to be sent with session.View.ShortFields
}

// Fields implements wire.Message.
func (v *View) Fields(c *wire.Codec) {
	if v.isShort && !c.Reading() {
		rest := v.View
		rest.Reads = nil
		rest.Fields(c)
	} else {
		v.View.Fields(c)
	}
	wire.Int(c, &v.At)
	wire.Int(c, &v.Cutoff)
	c.Bool(&v.Quarantined)
	c.Bool(&v.Partial)
	wire.Int(c, &v.Decided)
	c.Bool(&v.Expired)
	wire.Int(c, &v.KeyAt)
	wire.Optional(c, &v.Outcome) // last, because it has added fields
	if c.Added(127, v.isShort) { // a number that those will not reach
		v.ShortFields(c)
	}
	v.Renewed.Added(c, 128)
	v.Cancellable = c.Added(129, v.Cancellable)
	if c.Added(130, v.Forgiven != nil) {
		if c.Reading() {
			v.Forgiven = new(session.Forgiven)
		}
		v.Forgiven.Fields(c)
	} else {
		v.Forgiven = nil
	}
	if c.Added(131, len(v.Late) > 0) {
		wire.Slice(c, &v.Late)
	} else {
		v.Late = nil
	}
	v.FirstHandFields(c, 135)
	if c.Added(140, len(v.Grounds) > 0) { // a session has none before version 8
		wire.Slice(c, &v.Grounds)
	} else {
		v.Grounds = nil
	}
	v.ServersFields(c, 150)
	v.ReserveFields(c, 151)
	session.SendersFields(c, 152, &v.Senders)
	v.HoldingsFields(c, 160)
	v.Unchanged = c.Added(170, v.Unchanged)
	if c.Added(171, v.Handoff != nil) {
		if c.Reading() {
			v.Handoff = new(event.Handoff)
		}
		v.Handoff.CopiesFields(c)
	} else {
		v.Handoff = nil
	}
	v.Forgiven.MarksFields(c, 180)
}

// A ViewRequest says whose view to take, and when.
type ViewRequest struct {
	Session, Key readgate.ID
	// AtLeast is a position that the replica must have applied.
	AtLeast readgate.Position
	// If Fenced, the reads are those of position At, which is not after AtLeast.
	// Otherwise they are the replica's latest.
	Fenced bool
	At     readgate.Position
	// Early is set for a commit that may have arrived as early as position Earliest.
	// See session.State.Between.
	Early    bool
	Earliest readgate.Position
	// OrPartial asks for a partial view in place of ErrGone.
	OrPartial bool
	// ToCopy asks for what a hand-off copies, also in reserve. It needs version 9.
	ToCopy bool
	// Known, unless it is 0, is the position of the session's last event that the gateway knows, which is not after AtLeast. It needs version 9.
	Known readgate.Position
	// These are for a gateway's cache. Packed lets it leave reads packed, unless they are of the shards that Writes write or copy.
	// FirstByte is when the commit came, or zero.
	Packed    bool
	Writes    []readgate.Write
	FirstByte time.Time
	// Room, if it is not nil, is where this node's own replica makes the view.
	Room *ViewRoom
}

// Arrival returns the earliest position at which the commit may have arrived, given the latest.
func (r *ViewRequest) Arrival(latest readgate.Position) readgate.Position {
	if r.Early {
		return min(r.Earliest, latest)
	}
	return latest
}

// View returns a session's reads and a key's outcome. It fails with ErrGone if
// the fence is too far back.
func (s *Store) View(ctx context.Context, request ViewRequest) (*View, error) {
	q := request.Room.newQuery()
	*q = viewQuery{s.target(request.Session, request.AtLeast), request}
	return ask[View](ctx, s, rpc.View, q)
}

type viewQuery struct {
	target
	ViewRequest
}

func (q *viewQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.Array(q.Session[:])
	c.Array(q.Key[:])
	c.Bool(&q.Fenced)
	wire.Int(c, &q.At)
	c.Bool(&q.Early)
	wire.Int(c, &q.Earliest)
	c.Bool(&q.OrPartial)
	if c.Added(1, q.ToCopy) {
		c.Bool(&q.ToCopy)
	}
	if c.Added(2, q.Known != 0) {
		wire.Int(c, &q.Known)
	}
}

// inQuarantine reports whether the cluster may be in quarantine. The log can bring a loss before a heartbeat brings its map.
func (r *replica) inQuarantine(m *cluster.Map) bool {
	return m.Settings.Restored || r.gaps.latest() > m.LostBefore()
}

// fill gives a view its session's reads, and reports whether they are complete.
func (q *viewQuery) fill(v *View, state *session.State, inQuarantine bool) (kept bool) {
	if v.Quarantined = inQuarantine && state.Active().Position == 0; v.Quarantined {
		state = new(session.Lost()) // only an event may change the session itself
	}
	if kept = state.Fill(&v.View, q.Arrival(v.At), v.At, q.Room.Reads); q.ToCopy {
		state.AddReserves(&v.View, q.Session)
		takeCopies(v)
	}
	v.Late = state.LateFetches()
	return kept
}

func (q *viewQuery) answer(r *replica) (*View, error) {
	m := r.store.Directory.Map()
	if m == nil {
		return nil, route.ErrBehind
	}
	v, kept := q.Room.New(), false
	var name nameProbe
	var key keyProbe
	var ifPruned session.View
	err := r.with(func() {
		r.expectSession(q.Session)
		r.stored.expect(q.Key)
		v.KeyAt, v.Cutoff = r.position(), r.cutoff.Position
		if v.At = v.KeyAt; q.Fenced {
			v.At = q.At
		}
		r.catchUp(q.Session)
		s := r.findSession(q.Session, false, nil)
		defer r.keepOrUnload(q.Session, s)
		//sim:plant stale-draft-confirmed true 2
		v.Unchanged = q.Known != 0 && q.Known == s.Active().Position && !s.Pruned() && givesPasts(r) && r.listsAllKeys(q.Session)
		if kept = v.Unchanged; q.showKeptCopies(v, s) {
			kept, ifPruned = true, session.View{Pruned: true, Changed: v.Changed}
		} else if !kept {
			r.loadParts(q.Session, s)
			if kept, ifPruned = q.fill(v, &s.State, r.inQuarantine(m)), s.AsPruned(); kept {
				q.keepCopies(r, v, s)
			}
		}
		name = r.probeName(q.Session, s)
		if held := &r.scratch.outcome; r.outcome(q.Key, held) {
			v.Outcome, v.Decided = new(event.Outcome), held.Position
			r.decode(held.outcome, v.Outcome)
		} else {
			key = r.probeKey(q.Key, s)
		}
	})
	if err != nil {
		return nil, err
	}
	standing, err := r.standingOf(&name)
	if v.Unchanged && standing.unlistedKeys { // as it has if the name was ever pruned
		whole := *q
		whole.Known = 0
		return whole.answer(r)
	}
	//sim:plant ignored-fingerprint false
	if standing.pruned {
		if v.View, v.Handoff, kept = ifPruned, nil, true; r.tombstones.IsRetired(q.Session.Epoch()) {
			v.Lost = endOfLog // so no reset is accepted
		}
	} else if q.Arrival(v.At) < standing.revivedAt && !v.Pruned {
		kept = false // the session then had reads that it has lost
	}
	if v.isShort = v.IsLong(); err == nil {
		v.Expired, err = key.used(standing)
	}
	switch {
	case err != nil || kept || v.Outcome != nil || v.Expired:
		return v, err
	case q.OrPartial:
		v.Partial = true
		return v, nil
	case q.Fenced, q.Early:
		return nil, ErrGone
	default:
		return nil, route.ErrBehind // it is in the middle of a batch
	}
}
