package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// follow applies the log to the live replicas, until ctx ends.
func (s *Store) follow(ctx context.Context) {
	log, at := s.Peer.Feeds().PushedFeed(s.Sequencer.Tick), new(cursor)
	log.AtLeisure()
	for log.Decodes(); s.awaitCheckpoints(ctx); {
		at.point(s.live.Load())
		if at.index() == 0 {
			s.bells.follow.await(ctx)
			continue
		}
		stretch, err := log.Next(ctx, at.index(), &at.partitions)
		switch {
		case at.hasLost(s.Directory.Map()), err == nil && !at.leadsTo(stretch):
			s.Env.Fatal(s.diverged(ctx, at, err == nil && slices.ContainsFunc(stretch.Entries, at.showsLost)))
			return
		case errors.Is(err, feed.ErrCut):
			//sim:probe replica behind the cut
			passCut(ctx, s, at)
		case err == nil:
			s.applying.Lock()
			stamp := s.apply(at, stretch)
			s.applying.Unlock()
			s.Directory.Learn(stamp, nil)
			s.holds.keepInTouch()
			s.logTime.Store(max(s.logTime.Load(), int64(stamp.Time)))
			s.applied.Raise(uint64(stamp.Position))
			if s.cycleUsed() >= s.wakeKeepAt.Load() {
				s.bells.keep.ring()
			}
		}
	}
}

// apply applies a stretch of the log to each of a cursor's replicas that has yet to, and
// returns the stamp of its last batch.
func (s *Store) apply(at *cursor, stretch *feed.Stretch) (stamp cluster.Stamp) {
	var index uint64
	for _, entry := range stretch.Entries {
		if index = entry.Index; len(entry.Batch) == 0 {
			continue
		}
		batch := event.Open(entry.Batch)
		s.applyBatch(at, index, batch, entry.Events)
		if err := batch.Err(); err != nil {
			s.Env.Fatal(pebbledb.Damaged(err))
			return stamp
		}
		stamp = batch.Header.Stamp
	}
	for _, p := range at.progresses {
		if p.index >= index {
			continue
		}
		p.applied.Store(index)
		if p.index = index; stamp != (cluster.Stamp{}) {
			p.reach(stamp)
		}
	}
	return stamp
}

// A routedEvent is an event and the replica that it is for.
type routedEvent struct {
	to *replica
	event.Event
}

// eventsAtOnce bounds the events that are prefetched together, and then go into backlogs under one lock.
const eventsAtOnce = 128

// applyBatch applies the events of a batch, and then those that follow it in their entry.
func (s *Store) applyBatch(at *cursor, index uint64, batch *event.Reader, decoded []event.Event) {
	// Usually all replicas need the batch, and then none has to be looked at to know that.
	allNeedIt, bytes := at.progresses[len(at.progresses)-1].index < index, 0
	gather := func(e *event.Event) {
		r := at.replicas[uint(e.Partition)%cluster.MaxPartitions]
		if r == nil || e.Kind == event.KindSentSet || !allNeedIt && r.progress.Load().index >= index {
			return
		}
		// A cutoff or a retirement must find the sessions' events that came before it.
		if len(at.events) == eventsAtOnce || e.Kind == event.KindPrune || e.Kind == event.KindSpent {
			s.applyEvents(at, &batch.Header)
		}
		s.expect(r, e)
		at.events, bytes = append(at.events, routedEvent{r, *e}), bytes+len(e.Body)
	}
	for batch.Next() {
		gather(&batch.Event)
	}
	for i := range decoded {
		gather(&decoded[i])
	}
	s.applyEvents(at, &batch.Header)
	s.appliedBytes.Add(int64(bytes))
}

// applyEvents applies the events that a cursor has gathered, but for the sessions', which it postpones.
func (s *Store) applyEvents(at *cursor, h *event.Header) {
	s.expectRevisions(at.events, (*replica).expectSlot)
	s.expectRevisions(at.events, (*replica).expectHead)
	for i := range at.events {
		r, e := at.events[i].to, &at.events[i].Event
		if e.Kind.OfSession() || e.Kind == event.KindCommit {
			continue
		}
		served := e.Kind == event.KindRevision && s.followBody(e, h.WallMillis) && s.servesFromArena()
		if r.lock() == nil {
			r.apply(h, e, served)
			r.mu.Unlock()
		}
	}
	s.postpone(at.events, h)
	clear(at.events)
	at.events = at.events[:0]
}

// postpone puts the sessions' events in their replicas' backlogs, and all events in their news and logbooks.
func (s *Store) postpone(events []routedEvent, h *event.Header) {
	limit, newsLimit := int(min(maxBacklogBytes, s.share(s.MemoryBytes/backlogShare))), s.newsLimit()
	sheetBytes := s.sheetBytes()
	var full []*replica
	s.backlogs.Lock()
	for i := range events {
		e := &events[i]
		if e.to.news.expect(); e.Kind.OfSession() {
			e.to.backlog.expect(&e.Event)
		} else if e.Kind == event.KindCommit {
			e.to.logbook.expect()
		}
	}
	for i := range events {
		e := &events[i]
		if e.Kind != event.KindRead {
			e.to.logbook.note(h, &e.Event, sheetBytes)
		}
		if e.Kind == event.KindCommit {
			continue // the commit's decision goes into the news instead
		}
		if e.to.news.add(&e.Event, newsLimit); !e.Kind.OfSession() {
			continue
		}
		if e.to.backlog.add(h, &e.Event); s.fullBacklogs.review(e.to, limit) && !slices.Contains(full, e.to) {
			full = append(full, e.to)
		}
	}
	s.backlogs.Unlock()
	for _, r := range full {
		_ = r.with(r.emptyBacklog) // a replica that has gone is given no more
	}
}

// scratch is room to encode records in.
type scratch struct {
	outcome heldOutcome
	codec   wire.Codec
}

// apply applies an event that is not a session's. served is set for a revision whose readers will use the arena.
func (r *replica) apply(h *event.Header, e *event.Event, served bool) {
	switch e.Kind {
	case event.KindRevision:
		r.revise(h, e, served)
	case event.KindTouch:
		r.touch(e)
	case event.KindAttachment:
		r.attach(h, e)
	case event.KindObserved:
		r.countObserved(e)
	case event.KindSpent:
		r.spend(e)
	case event.KindPrune:
		r.prune(h, e)
	case event.KindHorizon:
		r.applyHorizon(e)
	default:
		r.check(errors.New("the log has an event of an unknown kind: this node's version is too old"))
	}
}

func (r *replica) revise(h *event.Header, e *event.Event, served bool) {
	r.store.lastWrites.of(e.Owner).Store(uint64(e.Position))
	var rev outline
	if !r.checkDecoded(rev.read(e.Body)) {
		return
	}
	now := r.head(e.Owner)
	assert.That(e.Position >= now.version, "a shard's versions are applied in order")
	existed := now.exists
	if e.Position > now.version {
		r.lineage.add(descent{e.Owner, e.Position, now.version, maphash.Bytes(authorSeed, rev.Session), existed})
	}
	r.resize(e.Owner, now, rev.Shard, rev.Form != event.Deleted, rev.Bytes)
	r.linkBytes -= now.linkBytes()
	if rev.Form != event.Delta {
		if rev.Purges {
			eraser{replica: r}.note(e.Owner, purge{Stamp: cluster.Stamp{Position: e.Position, Time: h.Time}})
		}
		r.missAsOld(&now.chain, e.Position)
		if now.version != 0 {
			old := r.encode(&oldChain{now.chain, h.Time})
			r.set(r.supersededKey(e.Owner, e.Position), old)
			//sim:plant past-chain-unlisted skip
			r.set(r.pastChainKey(e.Owner, now.start()), old)
			r.at.historyBytes += now.bytes
		}
		now.exists, now.chain = rev.Form != event.Deleted, chain{links: now.links[:0]}
	}
	if rev.Form == event.Staged {
		now.staged, now.blob, now.bytes = true, rev.Blob, int64(rev.Bytes)
		if !r.has(rev.Blob) {
			r.miss(missingBlob{id: rev.Blob, version: e.Position, bytes: int64(rev.Bytes), due: time.Now().Add(repairAfter)})
		}
	}
	now.wallMillis = h.WallMillis
	now.only = now.version == 0
	now.version, now.bytes = e.Position, now.bytes+int64(len(e.Body))
	var room [2 << 10]byte
	encoded := append(binary.AppendUvarint(room[:0], uint64(h.WallMillis)), e.Body...) // a Revision
	now.extend(e.Position)
	if r.addRevision(e.Owner, &now.chain, e.Position, encoded); now.sought || !served {
		now.adopt(e.Position, encoded)
	}
	r.linkBytes += now.linkBytes()
	r.changeHead(e.Owner, now)

	if now.exists != existed && !readgate.IsSystemShard(string(rev.Shard)) {
		r.createOrDelete(nameChange{cluster.Stamp{Position: e.Position, Time: h.Time}, string(rev.Shard), now.exists})
	}
}

func (r *replica) touch(e *event.Event) {
	var t event.Touch
	if !r.decode(e.Body, &t) {
		return
	}
	f := r.folder(e.Owner)
	if f.last.session != t.Session {
		f.other = f.last
	}
	f.last = touch{e.Position, t.Session}
	r.set(r.key(folders, e.Owner[:]...), wire.Marshal(f))
}
