// Package former is the sequencer from before claims were split from payloads, for one comparison. It gives operations their positions in the one total order.
//
// It is a pure function from operations to results and a batch of events: it
// has no network, disk or clock. Checking a commit and placing it are one step,
// so nothing can come between them.
//
// It keeps no table of versions, only bounded windows of recent activity. A
// gateway brings claims of the form "unchanged since position p". What a window
// cannot prove goes back to the gateway for a newer p, and never through.
//
// Only the Raft leader runs it, ahead of the log. That is sound because a leader
// starts from the end of the committed log, its entries commit in order or not
// at all, and no result is released before its batch commits.
package former

import (
	"slices"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Sequencer serves one leader for one term.
type Sequencer struct {
	writes   *Window // shards and folders
	keys     *Window
	revoked  *Window // tokens
	sessions *window[past]
	recent   recentWrites
	// pruned has each partition's last prune in this term.
	pruned   [cluster.MaxPartitions]readgate.Position
	position readgate.Position
	// news is what sentSets has that the log does not.
	sentSets, news event.SentSets
	precedence     precedence
	lastSeat       seat

	// The open batch.
	header  event.Header
	cluster *cluster.Map
	events  wire.Codec

	// Expect reuses the first, and sets the second so that the compiler keeps its loads.
	expected []*readgate.Position
	loaded   readgate.Position
}

// New returns a sequencer that goes on from a position. It takes over writes,
// which must have seen every write up to there; see Observe.
func New(position readgate.Position, writes *Window, sentSets event.SentSets, activitySize int) *Sequencer {
	assert.That(writes.youngEnd <= position, "a new leader's window has no write from beyond the log")
	return &Sequencer{
		writes: writes, keys: NewWindow(activitySize, position), sessions: newWindow[past](activitySize, position),
		recent: newRecentWrites(activitySize/2, position), position: position, sentSets: sentSets.Clone(),
		revoked: NewWindow(revokedSize, position),
	}
}

// Hear takes over a gateway's sent set. Anything new in it opens the next batch.
func (s *Sequencer) Hear(l event.SentSet) {
	if s.sentSets.Add(l) {
		s.news.Add(l)
	}
}

// HasNews reports whether the next batch has something to say, even with no operations.
func (s *Sequencer) HasNews() bool { return s.news.Len() > 0 }

// Observe adds a committed event to a window of writes. Followers keep one, so
// that a new leader need not send every check back.
func Observe(writes *Window, e *event.Event) {
	if e.Kind == event.KindRevision || e.Kind == event.KindTouch {
		writes.Write(e.Owner, e.Position)
	}
}

// Position returns the last position given out.
func (s *Sequencer) Position() readgate.Position { return s.position }

// Horizon returns the oldest position from which a check can be proved.
func (s *Sequencer) Horizon() readgate.Position { return s.writes.horizon }

// Open starts a batch under a map. The header's position is filled in by Close.
func (s *Sequencer) Open(header event.Header, m *cluster.Map) {
	assert.That(header.Time >= s.header.Time, "log time never goes back")
	header.MaxReads, header.Restored = m.Settings.MaxReads, m.Settings.Restored
	s.position = max(s.position, m.Settings.Floor)
	s.header, s.cluster, s.events = header, m, wire.Writer(s.events.Buffer()[:0])
	s.precedence.expire(header.Time)
	for _, l := range s.news.List() {
		e := event.New(event.KindSentSet, readgate.ID{}, &l)
		e.Fields(&s.events)
	}
	s.news = event.SentSets{}
}

// Bytes returns the size of the open batch's events.
func (s *Sequencer) Bytes() int { return len(s.events.Buffer()) }

// Close ends the batch and returns its encoding.
func (s *Sequencer) Close() []byte {
	s.header.Position = s.position
	return append(wire.Marshal(&s.header), s.events.Buffer()...)
}

// Order decides one operation and, if it passes, adds its events to the batch.
func (s *Sequencer) Order(op *Op) Result {
	var r Result
	switch {
	case op.Read != nil:
		r = s.read(op.Read)
	case op.Commit != nil:
		s.advanceClaim(op.Commit)
		r = s.check(op.Commit)
		if len(r.Moved) > 0 && r.Status == Moved {
			if rejection := s.reject(op, r.Moved); rejection != nil {
				r = Result{Rejection: rejection}
			}
		}
		if op.Commit.Follows == 0 {
			s.giveWay(op, &r)
		}
		if op.Commit.Seat != 0 {
			s.admitToConvoy(op, &r)
		}
	}
	if r.Status == Placed && len(op.Events) > 0 {
		s.place(op, &r)
	}
	r.Position, r.Renamings = s.position, s.cluster.Settings.Rules.Naming.Changes
	return r
}

func (s *Sequencer) read(r *Read) Result {
	if version, ok := s.writes.last(r.Subject); ok {
		return Result{Version: version}
	}
	if r.AsOf < s.writes.horizon {
		return Result{Status: Moved}
	}
	return Result{Version: r.Version}
}

func (s *Sequencer) check(c *Commit) Result {
	if s.header.Time-c.Began > timing.CommitLifetime {
		return Result{Status: Expired}
	}
	// The view must hold all that the session was told before the commit arrived.
	// It must also show every failed fetch that it rests on, since sent sets account for those too.
	complete := c.Fenced || c.Session.AsOf >= s.header.Barrier || s.undisturbed(c.Session)
	if !complete || s.pastOf(c.Session.Subject).failed > c.Key.AsOf || !s.keys.proves(c.Key) || s.missesSetback(c) {
		return Result{Status: Behind}
	}
	// This comes after that, because a gateway takes any status but Behind to vouch for its view.
	if c.Rules != 0 && c.Rules != Under(&s.cluster.Settings.Rules) {
		return Result{Status: Outdated}
	}
	if r := s.Allows(c.Right, s.header.WallMillis); r.Status != Placed {
		return r
	}
	var moved []int
	for i, check := range c.Checks {
		if !s.writes.proves(check) {
			moved = append(moved, i)
		}
	}
	readSetMoved := c.ReadSet != nil && !s.recent.proves(c.ReadSet)
	if moved != nil || readSetMoved {
		return Result{Status: Moved, Moved: moved, ReadSetMoved: readSetMoved}
	}
	for i, fetch := range c.Fetches {
		if !slices.ContainsFunc(fetch.RequestIDs, s.sentSets.Has) {
			moved = append(moved, i)
		}
	}
	if moved != nil {
		return Result{Status: Unheard, Moved: moved}
	}
	for _, staged := range c.Staged {
		if !s.cluster.Quorum(s.cluster.PartitionOf(staged.Shard), staged.Incarnations) {
			return Result{Status: Restage}
		}
	}
	return Result{}
}

// undisturbed reports whether a session is sure to have had no event, and not to have been pruned.
func (s *Sequencer) undisturbed(session Check) bool {
	return s.pastOf(session.Subject).active <= session.AsOf && s.pruned[s.cluster.PartitionOf(session.Subject)] <= session.AsOf
}

// place gives an operation's events the next position, and adds to its result what their session's past shows.
func (s *Sequencer) place(op *Op, r *Result) {
	s.position++
	if c := op.Commit; c != nil {
		s.keys.Write(c.Key.Subject, s.position)
		p := s.amend(c.Session.Subject)
		// A decision since the commit's view may have marked reads that it does not retire.
		p.emptied, p.decided = c.Retires && p.decided <= c.Session.AsOf, s.position
		if c.Divides {
			p.failed = s.position
		}
		for _, token := range c.Revokes {
			s.revoked.Write(readgate.ID(token), s.position)
		}
	}
	for i := range op.Events {
		e := &op.Events[i]
		e.Partition, e.Position, e.Version = s.cluster.PartitionOf(e.Owner), s.position, r.Version
		e.Fields(&s.events)
		switch {
		case e.Kind.OfSession():
			s.placeInSession(e, r)
		case e.Kind == event.KindRevision:
			Observe(s.writes, e)
			s.recent.add(e)
		case e.Kind == event.KindPrune:
			s.pruned[e.Partition] = s.position
		default:
			Observe(s.writes, e)
		}
	}
}

func (s *Sequencer) placeInSession(e *event.Event, r *Result) {
	p := s.amend(e.Owner)
	r.Link = s.link(p, e)
	switch e.Kind {
	case event.KindRead:
		p.active, r.Replaceable, r.Decided = s.position, !p.emptied, p.decided
	case event.KindDelivered:
		// A view that misses this shows the read as unsettled, and the gateway
		// waits for it where it matters.
	case event.KindWithdrawn:
		p.failed = s.position
	case event.KindCancel:
		p.failed, p.decided = s.position, s.position
	case event.KindBroken:
		s.noteSetback(p, e)
	case event.KindLate:
		p.active = s.position
		s.noteSetback(p, e)
	default:
		p.active = s.position
	}
}
