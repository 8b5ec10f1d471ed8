// Package sequencer gives operations their positions in the one total order.
//
// It is a pure function from operations to results and an entry of the log: it
// has no network, disk or clock. Checking a commit and placing it are one step,
// so nothing can come between them.
//
// It keeps no table of versions, only bounded windows of recent activity. A
// gateway brings claims of the form "unchanged since position p". What a window
// cannot prove goes back to the gateway for a newer p, and never through.
//
// It decides by claims alone, and reads no event. A gateway splits each operation (see Split),
// and package bundle later joins the payload with the sequencer's ruling.
//
// Only the Raft leader runs it, ahead of the log. That is sound because a leader
// starts from the end of the committed log, its entries commit in order or not
// at all, and no result is released before its batch commits.
package sequencer

import (
	"slices"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/timing"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
)

// A Sequencer serves one leader for one term.
type Sequencer struct {
	*Windows
	// Register must be set before a commit comes that has Doubts.
	Register *register.Register
	// Watch may be set, to one that goes on observing the committed log.
	Watch *Watch

	keys     *plainWindow
	revoked  *plainWindow // tokens
	position readgate.Position
	// news is what sentSets has that the log does not.
	sentSets, news event.SentSets
	precedence     precedence
	lastSeat       seat
	packs          keptPacks

	// The open batch.
	header     event.Header
	cluster    *cluster.Map
	partitions int
	entry      bundle.Writer

	// These are memory that is used again.
	moved []int
	stale []byte
}

// New returns a sequencer that goes on from a position. It takes over windows that have observed every entry up to there.
func New(position readgate.Position, windows *Windows, sentSets event.SentSets) *Sequencer {
	assert.That(max(windows.writes.latest, windows.sessions.latest) <= position, "a new leader's windows have nothing from beyond the log")
	return &Sequencer{
		Windows: windows, keys: newWindow[struct{}](max(2, windows.size/activityShare), windows.sessions.horizon), revoked: newWindow[struct{}](revokedSize, position),
		position: position, sentSets: sentSets.Clone(), packs: keptPacks{maxBytes: windows.size * packBytesPerSize},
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

// Position returns the last position given out.
func (s *Sequencer) Position() readgate.Position { return s.position }

// Horizon returns the oldest position from which a check can be proved.
func (s *Sequencer) Horizon() readgate.Position { return s.writes.horizon }

// Open starts a batch under a map. The header's position is filled in by Close.
func (s *Sequencer) Open(header event.Header, m *cluster.Map) {
	assert.That(header.Time >= s.header.Time, "log time never goes back")
	header.MaxReads, header.Restored = m.Settings.MaxReads, m.Settings.Restored
	s.position = max(s.position, m.Settings.Floor)
	s.header, s.cluster, s.partitions = header, m, len(m.Partitions)
	s.precedence.expire(header.Time)
	s.age(header.Time)
	s.packs.age(header.Time)
	s.keys.needless = s.aged
	s.entry.Open(s.partitions, s.news.List())
	s.news = event.SentSets{}
}

// Bytes returns the size of the open batch's bundles.
func (s *Sequencer) Bytes() int { return s.entry.Bytes() }

// AddArrears has the open batch's entry keep a piece of a copy of arrears.
func (s *Sequencer) AddArrears(piece []byte) { s.entry.AddArrears(piece) }

// Close ends the batch and returns its entry.
func (s *Sequencer) Close() []byte {
	s.header.Position = s.position
	return s.entry.Close(s.header)
}

// decide checks one operation's claims and, if they hold, gives it the next position.
func (s *Sequencer) decide(o *claims, r *Result, ruling *bundle.Ruling) {
	switch c := o.commit; {
	case o.reads:
		if r.Version = s.writes.last(o.read.tag); r.Version == 0 && o.read.asOf < s.writes.horizon {
			//sim:probe read older than the window
			var known bool
			if r.Version, known = s.Watch.tell(o.read, s.writes.horizon); !known {
				r.Status = Moved
			}
		}
	case c != nil && c.writesAfter != 0:
		r.Writes = s.recent.tell(c.writesAfter, s.position)
		return
	case c != nil && s.strays(c):
		r.Status = Moved
		s.fallIn(c)
	case c != nil:
		*r = s.check(c)
		if len(r.Moved) > 0 && r.Status == Moved && r.Written == nil && !r.ReadSetMoved {
			if stale := s.reject(o, r.Moved); stale != nil {
				*r = Result{stale: stale, PackKept: r.PackKept}
			}
		}
		if s.giveWay(o, r); c.seat != 0 && r.Status == Placed && r.stale == nil && len(o.marks) > 0 {
			ruling.Convoy = s.takeSeat(c)
		}
	}
	if r.Status == Placed && len(o.marks) > 0 {
		s.place(o, r)
		ruling.Placed, ruling.Version, ruling.Stale = true, r.Version, r.stale
	}
}

// check tests a commit's evidence. The result's list is good until the next call.
func (s *Sequencer) check(c *evidence) Result {
	if s.header.Time-c.began > timing.CommitLifetime {
		return Result{Status: Expired}
	}
	// The view must hold all that the session was told before the commit arrived. It must also show whether any
	// fetch that the commit rests on has failed. A sent set cannot tell, since it lists failed fetches too.
	//sim:plant unchecked-view true
	complete := c.fenced || c.session.asOf >= s.header.Barrier || s.undisturbed(c.session)
	p := s.pastOf(c.session.tag)
	// A key is used only by a decision of its session. So the window of keys need not reach back through a long think.
	unused := func(key bundle.Tag) bool {
		return min(p.decided, s.keys.horizon) <= c.key.asOf && s.keys.after(key, c.key.asOf) == nil
	}
	//sim:plant unchecked-key false 3
	if !complete || p.failed > c.key.asOf || !unused(shared(c.key.tag)) || s.missesSetback(c, &p) {
		return Result{Status: Behind}
	}
	//sim:plant parallel-merges-repeat false
	if c.exclusive && !unused(exclusiveTag(c.session.tag)) {
		return Result{Status: Behind}
	}
	// The other tests come later, because a gateway takes any status but Behind to mean that its view is confirmed.
	if c.rules != 0 && c.rules != Under(&s.cluster.Settings.Rules) {
		return Result{Status: Outdated}
	}
	if r := s.Allows(c.right, s.header.WallMillis); r.Status != Placed {
		return r
	}
	if s.moved = s.moved[:0]; !c.doubts.IsEmpty() && c.clearedBy != s.Register {
		var holds bool
		//sim:plant unchecked-flags false
		if s.moved, holds = s.Register.Check(&c.doubts, s.moved); !holds {
			//sim:probe commit sent back by the register
			return Result{Status: Flagged, Moved: s.moved}
		}
	}
	for i, check := range c.checks {
		if !s.writes.proves(check) {
			s.moved = append(s.moved, i)
		}
	}
	packHolds, packKept := s.checkPack(c)
	readSetMoved := !packHolds || c.readSet != nil && !s.recent.proves(c.readSet)
	if written := s.writtenIn(c.folders); len(s.moved) > 0 || readSetMoved || written != nil {
		return Result{Status: Moved, Moved: s.moved, ReadSetMoved: readSetMoved, PackKept: packKept, Written: written}
	}
	for i, fetch := range c.fetches {
		//sim:plant unannounced-fetch skip if len(fetch.RequestIDs) > 0
		if !slices.ContainsFunc(fetch.RequestIDs, s.sentSets.Has) {
			s.moved = append(s.moved, i)
		}
	}
	if len(s.moved) > 0 {
		return Result{Status: Unheard, Moved: s.moved}
	}
	for _, staged := range c.staged {
		if !s.cluster.Quorum(s.cluster.PartitionOf(staged.Shard), staged.Incarnations) {
			return Result{Status: Restage}
		}
	}
	return Result{PackKept: packKept}
}

// place gives an operation's events the next position, and adds to its result what their session's past shows.
func (s *Sequencer) place(o *claims, r *Result) {
	s.position++
	if c := o.commit; c != nil {
		s.keys.write(shared(c.key.tag), s.position, struct{}{})
		if c.exclusive {
			s.keys.write(exclusiveTag(c.session.tag), s.position, struct{}{})
		}
		for _, token := range c.revokes {
			s.revoked.write(bundle.TagOf(readgate.ID(token)), s.position, struct{}{})
		}
	}
	for i := range o.marks {
		m := &o.marks[i]
		if m.kind.OfSession() {
			s.placeInSession(o, m, r)
			continue
		}
		if s.placeOutsideSessions(m, s.position, m.owner.Partition(s.partitions)); m.kind.Writes() {
			s.entry.Wrote(m.owner, s.position)
		}
	}
}
