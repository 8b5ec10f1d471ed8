// Package views keeps copies of the sessions that use one gateway, so that their commits need not ask a replica.
//
// An agent mostly stays on one node, whose gateway then makes every event of its session. The
// gateway can apply those events itself, at the positions that the sequencer gave them.
//
// The invariant is that a copy is what a replica would have had at some position. So it can be
// out of date but never wrong, and the sequencer checks a commit that rests on it just as it checks
// one that rests on a replica which is behind. Three things keep the invariant:
//
//   - A copy starts from a replica's state. That is fetched while the agent thinks, in calls
//     that many sessions share. The events that come meanwhile are kept until it arrives.
//   - With each event the sequencer says where the session's previous one was. If that is later
//     than the copy has come, the copy has missed something, and it starts again.
//   - A copy has a hash of each key that its session has used. It says that a key is new only
//     if none matches, and otherwise says nothing.
//
// Trusting the gateway's own events alone would be simpler, and wrong. A result can be lost though
// its event was placed, another node may serve the session, and a cutoff prunes it with no event of
// its own. None of these needs a case here: each shows as a previous event that the copy lacks.
package views

import (
	"sync"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// fetchEvery is how long sessions gather to share the calls for their pasts. An agent thinks for longer.
const fetchEvery = 100 * time.Millisecond

// Replicas is what a Table needs of a replica.Store.
type Replicas interface {
	HoldsAll() bool
	Pasts(requests []replica.PastRequest, done func(i int, past *replica.Past))
}

// A Table is one gateway's copies. It is safe for concurrent use.
type Table struct {
	replicas    Replicas
	budgetBytes int

	// mu is never held while a copy's own mutex is taken.
	mu sync.Mutex
	// A copy moves to young with each event. Once that has taken half the budget, old is dropped.
	young, old map[readgate.ID]*sessionCopy
	youngBytes int
	wanted     []*sessionCopy
	requests   []replica.PastRequest // for each of those
}

// New returns a table that takes about budgetBytes at most.
func New(replicas Replicas, budgetBytes int64) *Table {
	return &Table{replicas: replicas, budgetBytes: int(budgetBytes), young: map[readgate.ID]*sessionCopy{}}
}

// Watching implements submit.Watcher. A node that has every partition has the sessions already.
func (t *Table) Watching() bool { return !t.replicas.HoldsAll() }

// Placed implements submit.Watcher.
func (t *Table) Placed(h *event.Header, e *event.Event, link sequencer.Link) {
	c, promoted := t.touch(e.Owner)
	c.mu.Lock()
	if promoted {
		c.countedBytes = 0
	}
	c.add(h, e, link)
	request, wanted := c.wantsPast(e.Owner)
	grown := c.growth()
	c.mu.Unlock()
	t.charge(grown)
	if wanted {
		t.want(c, request)
	}
}

// View returns a session's reads, if they are known as of notBefore or later. If the commit is
// keyed, its key must also be known to be new. Otherwise it returns nil, and a replica has to be asked.
func (t *Table) View(room *replica.ViewRoom, session, key readgate.ID, keyed bool, notBefore readgate.Position) (view *replica.View) {
	t.withCopy(session, func(c *sessionCopy) {
		if !c.reaches(notBefore) {
			return
		}
		//sim:plant kept-view-ignores-keys false
		if keyed && !c.isNew(key) {
			return
		}
		if v := room.New(); c.state.Fill(&v.View, c.through, c.through, room.Reads) && !v.Unsettled {
			view, v.At, v.KeyAt, v.Late = v, c.through, c.through, c.state.LateFetches()
		}
	})
	return view
}

// Stake is replica.AtHand.Stake, from the session's copy.
func (t *Table) Stake(request *replica.StakeRequest) (stake session.Stake, ok bool) {
	t.withCopy(request.Session, func(c *sessionCopy) {
		if ok = c.reaches(request.Decided); ok {
			stake = request.StakeIn(&c.state)
		} else if ok = request.Decided < c.untriedBefore; ok {
			stake = session.Stake{Untried: true, Alone: true}
		}
	})
	return stake, ok
}

// NoteUntried keeps a replica's word that a session was untried at a position.
// A new session's reads mostly come before its past has been fetched, and so only the first has to ask.
func (t *Table) NoteUntried(session readgate.ID, at readgate.Position) {
	t.withCopy(session, func(c *sessionCopy) { c.untriedBefore = max(c.untriedBefore, at+1) })
}

// withCopy calls f if a session has a copy.
func (t *Table) withCopy(session readgate.ID, f func(*sessionCopy)) {
	c := t.find(session)
	if c == nil {
		return
	}
	c.mu.Lock()
	f(c)
	grown := c.growth()
	c.mu.Unlock()
	t.charge(grown)
}

// find returns a session's copy, or nil.
func (t *Table) find(session readgate.ID) *sessionCopy {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.young[session]; c != nil {
		return c
	}
	return t.old[session]
}

// touch returns a session's copy, and whether that has only now joined the young.
func (t *Table) touch(session readgate.ID) (c *sessionCopy, promoted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c = t.young[session]; c != nil {
		return c, false
	}
	if c = t.old[session]; c == nil {
		c = new(sessionCopy)
	}
	t.young[session] = c
	return c, true
}

// charge counts memory against the budget.
func (t *Table) charge(bytes int) {
	if bytes == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.youngBytes += bytes; t.youngBytes > t.budgetBytes/2 {
		//sim:probe kept views evicted
		t.old, t.young, t.youngBytes = t.young, make(map[readgate.ID]*sessionCopy, len(t.young)), 0
	}
}

func (t *Table) want(c *sessionCopy, request replica.PastRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.wanted) == 0 {
		time.AfterFunc(fetchEvery, t.fetch)
	}
	t.wanted, t.requests = append(t.wanted, c), append(t.requests, request)
}

func (t *Table) fetch() {
	t.mu.Lock()
	wanted, requests := t.wanted, t.requests
	t.wanted, t.requests = nil, nil
	t.mu.Unlock()
	t.replicas.Pasts(requests, func(i int, past *replica.Past) {
		c := wanted[i]
		if t.find(requests[i].Session) != c {
			return // it has been dropped, and its past would only crowd out others
		}
		c.mu.Lock()
		c.takePast(past)
		grown := c.growth()
		c.mu.Unlock()
		t.charge(grown)
	})
}
