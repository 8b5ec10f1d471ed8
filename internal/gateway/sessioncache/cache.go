// Package sessioncache keeps the sessions that use one gateway, so that their reads and commits need not ask a replica.
//
// An agent mostly stays on one node, whose gateway then makes every event of its session. The
// gateway can apply those events itself, at the positions that the sequencer gave them.
//
// The invariant is that an entry is what a replica would have had at some position. So it can be out of date but never wrong, and the
// sequencer checks a judgement that rests on it just as it checks one that rests on a replica which is behind. Three things keep the invariant:
//
//   - An entry starts from its session's past, which a replica gives. That of a new session is empty, and is known by the time
//     of its first answer. Any other is fetched while the agent thinks, in calls that many sessions share.
//   - With each event the sequencer says where the session's previous one was. An event is
//     applied only once the entry has come that far. If one stays missing, the past is fetched again.
//   - An entry has a hash of each key that its session has used. It says that a key is new only
//     if none matches, and otherwise says nothing.
//
// A long session keeps most of its reads in a pack; see session.Compact. A view leaves those there, once the writes that the gateway has
// heard of show them to be current; see writes.go. The sequencer checks the writes since.
//
// Trusting the gateway's own events alone would be simpler, and wrong. A result can be lost though
// its event was placed, another node may serve the session, and a cutoff prunes it with no event of
// its own. None of these needs a case here: each shows as a previous event that the entry lacks.
package sessioncache

import (
	"context"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// Replicas is what a Cache needs of a replica.Store.
type Replicas interface {
	Pasts(requests []replica.PastRequest, done func(i int, past *replica.Past))
	View(ctx context.Context, request replica.ViewRequest) (*replica.View, error)
	Versions(ctx context.Context, shards []readgate.ID, atLeast readgate.Position) []readgate.Position
}

// AtHand is what it needs of a replica.AtHand.
type AtHand interface {
	EmptyPast(request replica.PastRequest) (replica.Past, bool)
	AskIfEmpty(session readgate.ID, then func(*replica.Past))
}

// A Cache is one gateway's sessions. It is safe for concurrent use, and none of its methods waits.
type Cache struct {
	atHand   AtHand
	floor    func() readgate.Position
	table    table
	fetcher  fetcher
	follower follower
	packer   packer
	forks    forks
}

// Config is what a Cache needs.
type Config struct {
	Replicas Replicas
	AtHand   AtHand
	// Floor returns the cluster's. No past from before it is good.
	Floor func() readgate.Position
	// Writes asks the sequencer for those after a position.
	Writes func(ctx context.Context, after readgate.Position) (*sequencer.Writes, error)
	// Term returns the leader's.
	Term func() uint64
	// The cache takes about ShortBytes at most for sessions with few reads, and LongBytes for the others. Most
	// of the former have ended, and with one budget they would take all of it.
	ShortBytes, LongBytes int64
}

// New returns an empty cache.
func New(cfg Config) *Cache {
	const writesShare = 64 // of LongBytes
	c := &Cache{atHand: cfg.AtHand, floor: cfg.Floor}
	c.table.init(cfg.ShortBytes, cfg.LongBytes)
	c.follower.ask, c.follower.maxBuckets = cfg.Writes, int(max(1, cfg.LongBytes/writesShare/bytesPerWriteBucket))
	c.follower.asking, c.follower.term = make(chan struct{}, 1), cfg.Term
	c.forks.byHash, c.forks.charge = map[uint64]*fork{}, &c.table.budgets[long].bytes
	c.packer = packer{replicas: cfg.Replicas, table: &c.table, follower: &c.follower}
	c.fetcher = fetcher{replicas: cfg.Replicas, table: &c.table, packer: &c.packer, forkOf: c.forkOf}
	return c
}

// Foresee is told of the sessions in a round that is about to be sent, on a node that lacks some partitions.
// A new session's first read then finds its past when it comes back, and need not ask what it has at stake.
func (c *Cache) Foresee(sessions []readgate.ID) {
	c.table.expect(sessions)
	for _, id := range sessions {
		known := false
		if c.table.peek(id, func(*entry) { known = true }); known {
			continue
		}
		c.table.with(id, true, func(*entry) {})
		c.atHand.AskIfEmpty(id, func(empty *replica.Past) {
			c.table.with(id, false, func(e *entry) {
				if !e.hasPast && e.at == 0 {
					e.takePast(&past{Past: empty})
				}
			})
		})
	}
}

// Expect prefetches what the next events of some sessions will touch. Each step needs the memory of the one before.
func (c *Cache) Expect(sessions []readgate.ID) {
	c.table.expect(sessions)
	for _, id := range sessions {
		c.table.peek(id, func(e *entry) { prefetch.Object(&e.head) })
	}
	for _, id := range sessions {
		c.table.peek(id, func(e *entry) {
			if e.pending.expect(); e.memory != nil {
				prefetch.Object(e)
			}
		})
	}
}

// Placed implements submit.Watcher.
func (c *Cache) Placed(h *event.Header, ev *event.Event, link sequencer.Link) {
	var done, wanted, repack bool
	c.table.sweep(h.Time)
	c.table.with(ev.Owner, true, func(e *entry) {
		if e.last == 0 && !link.Recent {
			if empty, ok := c.atHand.EmptyPast(replica.PastRequest{Session: e.id, AtLeast: link.Previous}); ok {
				e.takePast(&past{Past: &empty})
			}
		}
		if e.memory != nil { // a read of this session has something at stake
			e.state.Expect()
		}
		done, wanted, repack = e.add(h, ev, link), e.wantsPast(), e.wantsRepack()
	})
	if wanted {
		c.fetcher.want(ev.Owner)
	}
	if repack {
		c.packer.want(ev.Owner)
	}
	if done {
		c.table.dropSoon(doneTask{ev.Owner, ev.Position})
	}
}

// View returns a session's latest reads, if they are known and settled as of q.AtLeast or later, and its key is known to be new or is zero.
// Otherwise it returns nil, and a replica has to be asked. last is the position of the latest event that the session has had here.
// isLong is set if Ask may then be far cheaper than a replica's own view.
func (c *Cache) View(q *replica.ViewRequest) (view *replica.View, last readgate.Position, isLong bool) {
	floor := c.floor()
	c.table.with(q.Session, false, func(e *entry) {
		view, last, isLong = e.view(q, floor, &c.follower), e.last, e.hasPast && e.length == long
	})
	return view, last, isLong
}

func (e *entry) view(q *replica.ViewRequest, floor readgate.Position, f *follower) *replica.View {
	prefetch.Object(e)
	prefetch.Room(e.keys.hashes)
	if e.hasPast && e.pastAt < floor {
		e.hasPast = false
		e.wantPastIfBehind()
	}
	if e.catchUp(); !e.hasPast || e.at < max(e.last, q.AtLeast) || e.mayLackLateFetch(q.FirstByte) {
		return nil
	}
	//sim:plant kept-view-ignores-keys false
	if q.Key != (readgate.ID{}) && !e.keys.lack(q.Key) {
		return nil
	}
	v := e.fill(q, e.at, f)
	if v == nil || v.Unsettled {
		return nil
	}
	v.At, v.KeyAt, v.Cutoff, e.setbacks = e.at, e.at, e.pastAt, 0
	return v
}

// fill returns the reads at a position, and the late fetches, or nil if the state no longer has them.
func (e *entry) fill(q *replica.ViewRequest, at readgate.Position, f *follower) *replica.View {
	v, mayStayPacked := q.Room.New(), q.Packed && e.state.Packed() != nil && e.checkPack(q.Writes, f)
	if !e.state.Fill(&v.View, q.Arrival(at), at, q.Room.Reads) {
		return nil
	}
	if v.Late = e.state.LateFetches(); mayStayPacked {
		//sim:probe commit judged with a pack
		v.Packed.Kept = e.keptPack == v.Packed.ID && e.keptIn == f.term()
	} else {
		v.Unpack()
	}
	return v
}

// checkPack takes out the packed reads that a commit has to be judged by, and reports whether it could tell which.
func (e *entry) checkPack(writes []readgate.Write, f *follower) bool {
	for i := range writes {
		//sim:plant written-shard-stays-packed skip
		e.state.Unpack(writes[i].Shard)
		if writes[i].From != "" {
			e.state.Unpack(writes[i].From)
		}
	}
	f.need()
	f.RLock()
	defer f.RUnlock()
	e.unchecked = !f.checkAfresh(&e.state, func(readgate.ID) {})
	e.measure()
	return !e.unchecked
}

// NoteKept takes the sequencer's word on whether it keeps the hashes of a session's pack.
func (c *Cache) NoteKept(session readgate.ID, p *session.Packed) {
	c.table.with(session, false, func(e *entry) {
		if e.keptPack = 0; p.Kept {
			e.keptPack, e.keptIn = p.ID, c.follower.term()
		}
	})
}

// Stake is replica.AtHand.Stake, from the session's entry.
func (c *Cache) Stake(q *replica.StakeRequest) (stake session.Stake, ok bool) {
	c.table.with(q.Session, false, func(e *entry) { stake, ok = e.stake(q) })
	return stake, ok
}

var untried = session.Stake{Untried: true, Alone: true}

func (e *entry) stake(q *replica.StakeRequest) (session.Stake, bool) {
	if e.isNew && e.at >= q.Decided && !q.Subject.IsSearch() {
		return untried, true
	}
	if e.catchUp(); e.hasPast && e.at >= q.Decided && q.At > e.endedBy {
		return e.state.StakeOf(q.Receipt(), q.At), true
	} else if q.Decided < e.untriedBefore {
		return untried, true
	}
	return session.Stake{}, false
}

// NoteUntried keeps a replica's word that a session was untried at a position.
// A new session's reads mostly come before its past has been fetched, and so only the first has to ask.
func (c *Cache) NoteUntried(session readgate.ID, at readgate.Position) {
	c.table.with(session, false, func(e *entry) { e.untriedBefore = max(e.untriedBefore, at+1) })
}

// Baseline returns the one that a session was last given to keep, or nil.
func (c *Cache) Baseline(session readgate.ID) (b *record.Baseline) {
	c.table.with(session, false, func(e *entry) { b = e.baseline })
	return b
}

// KeepBaseline keeps one for as long as its session has an entry, if there is room for it.
func (c *Cache) KeepBaseline(session readgate.ID, b *record.Baseline) {
	c.table.with(session, false, func(e *entry) {
		if bytes := cap(b.Encoded); bytes <= maxShortBaselineBytes || e.countedLength == long || c.table.hasRoom(e, bytes) {
			e.baseline, e.baselineBytes = b, bytes
		}
	})
}
