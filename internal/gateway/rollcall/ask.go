package rollcall

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
)

// callGap, times the number of peers, lies between the starts of two calls. So a node asks at most 4,000 questions
// a second, in a cluster of any size. The commits that come meanwhile share the next call.
const callGap = 250 * time.Microsecond

// everyNode stands for all, this one included.
const everyNode = event.UnnamedServer

// A call is one question to one node, or to everyNode.
type call struct {
	question
	to     event.Server
	oldest time.Time // the earliest first byte of its commits
	done   end       // comes once the fields below are final
	// prompt comes once the nodes that are usually prompt have answered, or have had timing.BriefRollCall to do so.
	prompt end

	mu             sync.Mutex
	awaited        [paces]int
	nodes, silent  int
	answered       []uint64       // the witnesses that have
	servers        []event.Server // their nodes
	since          readgate.Position
	found          map[arrival.Tag][]arrival.Doubt
	takeBacks      []TakeBack
	answers        []Answer
	unacknowledged []Answer
	undecided      []sessionKey
	// These are for a call that waits for slow nodes, or asks one. heard is closed and replaced whenever a node has answered, or failed to.
	patience  patience
	heard     chan struct{}
	forgotten readgate.Position
}

// A route names a queue.
type route struct {
	to       event.Server
	patience patience
}

// A queue has the call that has yet to start, or nil. The one before it started at last.
type queue struct {
	next *call
	last time.Time
}

// A patience is how long a call waits for a node.
type patience time.Duration

const (
	usual     = patience(timing.RollCallWait)
	patient   = patience(timing.AskTimeout)     // also for one that is absent
	insistent = patience(2 * timing.AskTimeout) // and for one that is silent, which may only be far away
)

// An Inquiry is one commit's part of a call.
type Inquiry struct {
	Session   readgate.ID
	FirstByte time.Time
	Tags      []arrival.Tag
	// Brief leaves out a node that takes over timing.BriefRollCall, or did so the last time.
	Brief     bool
	Shortlist Shortlist
	// Insists is set if there is cause to think that some node has a doubt for it; see members.go.
	Insists bool

	needsNoLeader bool // so it asks all nodes if no marks come
}

// Findings are what the nodes know of one commit.
type Findings struct {
	Doubts    []arrival.Doubt
	TakeBacks []TakeBack
	// Answers has those of its session from timing.UnwrittenFor before its first byte on.
	Answers []Answer
	// Unacknowledged has those, of any age, that have yet to be acknowledged. They lack Written.
	Unacknowledged []Answer
	// Servers are the nodes that have answered.
	Servers []event.Server
	// Missing is set if some node has not answered. Silent is set too if one cannot be reached at all, and is not only slow.
	Missing, Silent bool
	// Slow is set if one that has not answered is not silent; see Trace.
	Slow bool
	// Since is a position by which all that have answered had started. They know nothing of what their nodes were sent before.
	// It is also past all that they have had no room to keep, and past everything while one is stopping, or a removed node may still run.
	Since readgate.Position
	// Undecided has the keys of its session's first copies.
	Undecided []readgate.ID
	// Unread has the requests of its sender whose keys no node knows; see arrival.Table.Unread.
	Unread []arrival.Doubt
}

// dropHearsayOf has some witnesses' own word replace what was heard of them. Each has the exact date, or knows that its copy has had a final answer.
func (f *Findings) dropHearsayOf(witnesses []uint64) {
	f.Doubts = slices.DeleteFunc(f.Doubts, func(d arrival.Doubt) bool {
		return d.Call == 0 && !d.Dated && slices.Contains(witnesses, d.Witness)
	})
}

// addTo adds what the nodes have said of one inquiry. It requires c.mu.
func (c *call) addTo(found *Findings, q Inquiry) {
	for _, tag := range q.Tags {
		found.Doubts = append(found.Doubts, c.found[tag]...)
		if sender, ok := tag.SenderOfNotices(); ok {
			found.Unread = append(found.Unread, c.found[arrival.UnreadFrom(sender)]...)
		}
	}
	if found.dropHearsayOf(c.answered); c.to == everyNode {
		found.Servers = slices.Clip(c.servers) // which only grows
	} else {
		found.Servers = append(found.Servers, c.servers...)
	}
	for _, t := range c.takeBacks {
		if t.Session == q.Session {
			found.TakeBacks = append(found.TakeBacks, t)
		}
	}
	for _, k := range c.undecided {
		if k.session == q.Session {
			found.Undecided = append(found.Undecided, k.key)
		}
	}
	for _, a := range c.unacknowledged {
		if a.Session == q.Session {
			found.Unacknowledged = append(found.Unacknowledged, a)
		}
	}
	for _, a := range c.answers {
		if a.Session == q.Session {
			found.Answers = append(found.Answers, a)
		}
	}
}

func (r *Roll) join(q Inquiry, to event.Server, waits patience, fetches []readgate.Position) *call {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.joinLocked(q, to, waits, fetches)
}

func (r *Roll) joinLocked(q Inquiry, to event.Server, waits patience, fetches []readgate.Position) *call {
	calls := r.queues[route{to, waits}]
	if calls == nil {
		calls = new(queue)
		r.queues[route{to, waits}] = calls
	}
	c := calls.next
	if c == nil {
		c = &call{to: to, oldest: q.FirstByte, patience: waits, heard: make(chan struct{}), found: map[arrival.Tag][]arrival.Doubt{}}
		c.done.come, c.prompt.come = make(chan struct{}), make(chan struct{})
		calls.next = c
		at := calls.last.Add(r.gapOf(to, waits))
		if to != everyNode { // these take turns
			turn := time.Now().Add(max(0, time.Until(r.nextSingle)))
			if r.nextSingle = turn.Add(callGap); at.Before(turn) {
				at = turn
			}
		}
		go r.start(calls, c, r.lateInTick(at))
	}
	c.tags, c.sessions, c.fetches = append(c.tags, q.Tags...), append(c.sessions, q.Session), append(c.fetches, fetches...)
	if q.FirstByte.Before(c.oldest) {
		c.oldest = q.FirstByte
	}
	return c
}

// paceWhileBusy returns a peer's pace, or prompt if a call to it could start now. No request waits for its turn to ask a node that is late.
func (r *Roll) paceWhileBusy(to event.Server) pace {
	r.mu.Lock()
	defer r.mu.Unlock()
	calls := r.queues[route{to, usual}]
	if to == everyNode || calls == nil || time.Until(calls.last.Add(r.gapOf(to, usual))) <= 0 {
		return prompt
	}
	if i := slices.IndexFunc(r.others(), func(p *peer) bool { return event.ServerOf(p.node) == to }); i >= 0 {
		return r.peers[i].pace()
	}
	return prompt
}

// gapOf returns the time between two calls of a queue. A node that all others ask gets about 4,000 questions a second too. It requires r.mu.
func (r *Roll) gapOf(to event.Server, waits patience) (gap time.Duration) {
	if waits != usual {
		gap = traceGap
	}
	switch peers := len(r.others()); to {
	case everyNode: // each node answers as many as it asks, so many nodes ask fewer
		return gap + time.Duration(peers*min(max(1, peers/8), 8))*callGap
	case event.ServerOf(r.self):
		return gap
	default:
		return gap + time.Duration(max(0, peers-maxSingles))*callGap
	}
}

// lateInTick puts the start of a call off until two thirds of a tick have passed. A busy node testifies only after its next
// beat, and all beat together. So an earlier question would have its answer no sooner, and this way a tick's commits share one.
func (r *Roll) lateInTick(at time.Time) time.Time {
	tick := r.sequencer.Tick()
	if tick == 0 {
		return at
	}
	if now := time.Now(); at.Before(now) {
		at = now
	}
	return at.Add((tick + tick*2/3 - time.Duration(at.UnixNano())%tick) % tick)
}

func (r *Roll) start(calls *queue, c *call, at time.Time) {
	if rest := time.Until(at); rest > 0 {
		wait.For(r.running, rest)
	}
	r.mu.Lock()
	calls.next, calls.last = nil, time.Now()
	peers := r.others()
	if c.to != everyNode {
		peers = slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return event.ServerOf(p.node) != c.to })
	}
	asksSelf := c.to == everyNode || c.to == event.ServerOf(r.self)
	expected := make([]pace, len(peers))
	c.awaited[prompt] = 1
	for i, p := range peers {
		if expected[i] = p.pace(); expected[i] == absent && c.patience == patient || expected[i] > slow && c.patience == insistent {
			expected[i] = slow
		}
		c.awaited[expected[i]]++
	}
	if c.nodes, c.silent = len(peers), c.awaited[silent]; asksSelf {
		c.nodes++
	}
	r.mu.Unlock()
	began := time.Now()
	brief := time.AfterFunc(timing.BriefRollCall, func() {
		if time.Since(began) < timing.BriefRollCall+timing.MaxDatingError { // or this node has stalled itself
			c.mu.Lock()
			defer c.mu.Unlock()
			c.prompt.reach()
		}
	})
	defer brief.Stop()
	c.age = time.Since(c.oldest) + timing.UnwrittenFor + timing.PromptAnswer // a witness counts it from when the question comes
	heard := c.heard
	for i, p := range peers {
		r.put(c, p, expected[i])
	}
	ctx, cancel := context.WithTimeout(r.running, timing.RollCallWait)
	defer cancel()
	came, own := time.Now(), &testimony{}
	if asksSelf {
		own = r.testify(ctx, &c.question, came)
	} else if len(expected) == 1 && expected[0] != prompt {
		//sim:plant lone-absent-node-gets-no-time skip
		awaitGrace(heard)
	}
	c.take(r.self, own, r.table.Since(came), r.table.Since(came), prompt)
	<-c.prompt.come
}

// grace is how long a call to one node lasts if that is not waited for. A call to all lasts up to so long anyway, and hears a node that is just back.
const grace = 10 * time.Millisecond

func awaitGrace(heard <-chan struct{}) {
	over := time.NewTimer(grace)
	defer over.Stop()
	select {
	case <-heard:
	case <-over.C:
	}
}

// put asks one peer.
func (r *Roll) put(c *call, p *peer, expected pace) {
	asked := time.Now()
	r.endpoint.Ask(time.Duration(c.patience), p.address, rpc.RollCall, &c.question, func(reply rpc.Reply) {
		var answer testimony
		took := time.Since(asked)
		switch err := reply.Into(&answer); {
		case err == nil:
			// The question came at some time in the round trip. For a copy the latest is taken, within a bound as in
			// submit's dating, so that a commit which was sent to two nodes at once does not seem older than the fetch before it.
			earliest := r.table.Since(asked)
			latest := earliest + min(took, timing.MaxDatingError)
			if term, _, by := r.sequencer.LogTime(asked); term != 0 && term == answer.term {
				earliest += min(took, max(0, answer.came-by))
			}
			p.slow.Store(took > timing.BriefRollCall)
			c.take(p.node, &answer, earliest, latest, expected)
		case expected >= absent:
			c.mu.Lock()
			c.noteHeard()
			c.mu.Unlock()
		case took > time.Duration(c.patience)+timing.MaxBlindSpell: // this node has stalled itself, and the answer may lie in its socket
			go r.put(c, p, expected)
		default:
			broken := errors.Is(err, rpc.ErrUnreachable) && took < timing.RollCallWait // there is no connection
			r.mu.Lock()
			p.absent, p.silent = true, p.silent || broken
			r.teller.tellAll()
			r.mu.Unlock()
			if broken {
				c.mu.Lock()
				c.silent++
				c.mu.Unlock()
			}
			c.take(p.node, &testimony{}, 0, 0, expected)
		}
	})
}

// noteHeard requires c.mu.
func (c *call) noteHeard() {
	if c.patience != usual || c.to != everyNode {
		close(c.heard)
		c.heard = make(chan struct{})
	}
}

// take adds the answer to a question that came between two times, unless the call is over.
func (c *call) take(node cluster.NodeID, answer *testimony, earliest, latest time.Duration, expected pace) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaited[prompt]+c.awaited[slow] == 0 {
		return
	}
	c.noteHeard()
	c.forgotten = max(c.forgotten, answer.forgotten)
	if answer.witness != 0 {
		c.answered, c.takeBacks = append(c.answered, answer.witness), append(c.takeBacks, answer.takeBacks...)
		c.servers, c.unacknowledged = append(c.servers, event.ServerOf(node)), append(c.unacknowledged, answer.unacknowledged...)
	}
	c.since, c.undecided = max(c.since, answer.since), append(c.undecided, answer.undecided...)
	for _, d := range answer.doubts {
		d.FirstByte += latest
		c.found[d.Tag] = append(c.found[d.Tag], d)
	}
	for _, a := range answer.answers {
		a.Written += earliest
		c.answers = append(c.answers, a)
	}
	if expected == silent {
		c.silent--
	}
	if c.awaited[expected]--; c.awaited[prompt] == 0 {
		if c.prompt.reach(); c.awaited[slow] == 0 {
			c.done.reach()
		}
	}
}

// answer passes on what the node has heard too, since the asker may be cut off from the witness, or have restarted since that died.
func (r *Roll) answer(ctx context.Context, q *question) (*testimony, error) {
	came := time.Now()
	t := r.testify(ctx, q, came)
	t.doubts = append(t.doubts, r.reportOf(append(r.copies(q.tags), r.signNotices(r.table.Heard(came, q.tags))...), came).doubts...)
	t.since = r.knowsSince()
	t.term, t.came, _ = r.sequencer.LogTime(came)
	return t, nil
}

// testify waits for the node to read its sockets, and returns what it then knows beside its table.
func (r *Roll) testify(ctx context.Context, q *question, came time.Time) *testimony {
	after := r.directory.Stamp().Time
	t := &testimony{report: report{r.witness, r.table.NoticesInHand(ctx, q.tags)}}
	for i := range t.doubts {
		t.doubts[i].Witness, t.doubts[i].After = r.witness, after
	}
	t.doubts = append(t.doubts, r.reportOf(r.place(r.table.Unread(came, q.tags)), came).doubts...)
	sessions := make(map[readgate.ID]bool, len(q.sessions))
	for _, session := range q.sessions {
		if !sessions[session] {
			t.unacknowledged = r.flights.appendUnacknowledged(t.unacknowledged, session) // before the take-backs, since it becomes one
			sessions[session], t.takeBacks = true, r.takeBacks.appendOf(t.takeBacks, session)
			for _, key := range r.table.Undecided(session) {
				t.undecided = append(t.undecided, sessionKey{session, key})
			}
		}
	}
	t.answers = r.answers.writtenAfter(r.table.Since(came)-q.age, sessions)
	if len(q.fetches) > 0 {
		t.answers, t.forgotten = r.answers.appendOlder(t.answers, r.table.Since(came)-q.age, sessions, q.fetches)
	}
	for i := range t.answers {
		t.answers[i].Written -= r.table.Since(came)
	}
	return t
}
