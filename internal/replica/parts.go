package replica

import (
	"bytes"
	"errors"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A long-lived session may have thousands of reads, and change a few dozen of them between two
// checkpoints. Writing it whole each time would have every replica read, decode, encode and
// write all of them. So a large session is stored in parts. The first is its state at some point,
// and each later one has the events that one checkpoint found. Its record in the table of
// sessions is then only a summary, and a replica that nobody asks never reads more than that.
//
// Once the later parts have outgrown the first, the state is written whole again. That bounds
// the time that loading takes, and spreads the cost of the rewrite over many events.
//
// The events in parts change nothing but the state. Whatever depends on more of the replica,
// which is a reset or a cutoff, is applied to the loaded state, and that is then written whole.

const (
	// A session is stored in parts if it takes largeSessionBytes, or a replica's
	// memory over largeSessionShare if that is less.
	largeSessionBytes, largeSessionShare = 6 << 10, 1 << 14
	// Events up to minLaterBytes are quick to apply, however small the first part is.
	minLaterBytes = 2 << 10
	// A session is written whole at maxParts, or once its later parts are as large as the first. Each session staggers both
	// limits. They are putOff times as high while cores are scarce, since a rewrite takes about as much of those as two attempts.
	maxParts, putOff = 32, 3
	// partsGroup is the group of added fields that follows a summary. It is far above the state's own.
	partsGroup                = 128
	floorGroup, squeezedGroup = keysGroup + 1, keysGroup + 2
)

var errPartLost = errors.New("a part of a session is missing")

// parts describes how a large session is stored.
type parts struct {
	count                  uint8
	firstBytes, laterBytes int64
	// floor is the StoredFloor of the first part. With it a commit that is waiting
	// for its turn can still be judged after its session has been written whole.
	floor readgate.Position
	// isSqueezed is set if the first part is compressed. It needs version 9.
	isSqueezed bool

	// summary is set while the session's State has only the point of its last event.
	summary bool
	// unsaved has the events for the next part.
	unsaved []byte
	// rewrite is set once the state has had an event that is in no part.
	rewrite bool
}

func (s *cachedSession) loaded() bool { return s.parts == nil || !s.parts.summary }

// inParts reports whether the session's parts, with the unsaved one, make up its state.
func (s *cachedSession) inParts() bool { return s.parts != nil && !s.parts.rewrite && !s.Pruned() }

// Fields implements wire.Message. It is the session's record, up to its latest keys.
func (s *cachedSession) Fields(c *wire.Codec) {
	if s.parts == nil || c.Reading() {
		s.State.Fields(c)
	} else {
		new(session.Summary(s.Active())).Fields(c)
	}
	if c.Reading() {
		s.SetFloor(s.IntactSince())
	}
	if !c.Added(partsGroup, s.parts != nil) {
		if c.Added(floorGroup, false) { // which saveParts adds
			var floor readgate.Position
			wire.Int(c, &floor)
			s.SetFloor(floor)
		}
		return
	}
	if c.Reading() {
		s.parts = &parts{summary: true, floor: s.Active().Position} // format 5 stored no floor
	}
	wire.Int(c, &s.parts.count)
	wire.Int(c, &s.parts.firstBytes)
	wire.Int(c, &s.parts.laterBytes)
	if c.Added(floorGroup, true) {
		wire.Int(c, &s.parts.floor)
	}
	s.parts.isSqueezed = c.Added(squeezedGroup, s.parts.isSqueezed)
}

// bytes returns what the parts take on disk.
func (p *parts) bytes() int64 {
	if p == nil {
		return 0
	}
	return p.firstBytes + p.laterBytes
}

// Fields codes an event of a later part.
func (d *deferred) Fields(c *wire.Codec) {
	wire.Int(c, &d.Kind)
	wire.Int(c, &d.Position)
	wire.Int(c, &d.Version)
	wire.Int(c, &d.barrier)
	wire.Int(c, &d.time)
	wire.Int(c, &d.maxReads)
	c.Bytes(&d.Body)
}

// appendToParts keeps some events for the session's next part. It reports false
// if the session is to be written whole instead, and must be loaded for that.
func (s *cachedSession) appendToParts(events []deferred, coresAreScarce bool) bool {
	p := s.parts
	if p == nil || p.rewrite {
		return false
	}
	c := wire.Writer(p.unsaved)
	for _, d := range events {
		if d.Kind == event.KindDecision && (d.effect == event.Reset || d.effect == event.AcceptedOnly) { // after these the state is small
			p.rewrite = true
			return false
		}
		d.Fields(&c)
	}
	factor, laterBytes := session.Stagger(events[0].Owner), p.laterBytes+int64(len(c.Buffer()))
	if coresAreScarce {
		factor *= putOff
	}
	if float64(p.count) >= factor*maxParts || float64(laterBytes) > factor*float64(max(p.firstBytes, minLaterBytes)) {
		p.rewrite = true
		return false
	}
	p.unsaved = c.Buffer()
	if p.summary {
		last := &events[len(events)-1]
		s.State = session.Summary(cluster.Stamp{Position: last.Position, Time: last.time})
	}
	return true
}

// beginInParts is for a session that is about to get a long one's reads. If it is new its first part is empty, so that the fork is only stored until somebody asks.
func (r *replica) beginInParts(id readgate.ID, s *cachedSession, forkBytes int) {
	if s.Active().Position == 0 && !s.Pruned() && s.parts == nil {
		//sim:probe fork stored as a part
		r.set(r.partKey(id, 0), emptyState)
		moved := int64(forkBytes) // to the first part's count, or the session would be due to be written whole
		s.parts = &parts{count: 1, firstBytes: recordBytes(len(emptyState)) + moved, laterBytes: -moved, summary: true}
	}
}

func (r *replica) partKey(id readgate.ID, number uint8) []byte {
	return append(r.key(sessionParts, id[:]...), number)
}

// loadParts replaces a summary by the whole state.
func (r *replica) loadParts(id readgate.ID, s *cachedSession) {
	if s.loaded() {
		return
	}
	//sim:probe session loaded from parts
	s.parts.summary = false
	eachPart(r, id, s.parts, func(number uint8, part []byte) {
		if part = bytes.Clone(part); number == 0 { // the state may point into it
			loadFirstPart(r, s, part)
		} else {
			r.applyPart(s, part)
		}
	})
	r.applyPart(s, s.parts.unsaved)
}

// eachPart visits a session's saved parts in order. Each is good until the next.
func eachPart(r *replica, id readgate.ID, p *parts, visit func(number uint8, part []byte)) {
	first, visited := r.partKey(id, 0), uint8(0)
	if r.fresh.hasAny(first[:len(first)-1]) {
		r.reader()
	}
	r.scan(r.batch, first, r.partKey(id, p.count), func(key, part []byte) bool {
		if key[len(key)-1] != visited {
			return false
		}
		visit(visited, part)
		visited++
		return r.err == nil
	})
	if visited < p.count && r.err == nil {
		r.check(pebbledb.Damaged(errPartLost))
	}
}

func loadFirstPart(r *replica, s *cachedSession, part []byte) {
	var err error
	if s.parts.isSqueezed {
		part, err = r.store.squeezer.expand(part)
	}
	if r.checkDecoded(err) {
		r.decode(part, &s.State)
		s.SetFloor(s.parts.floor)
	}
}

func (r *replica) applyPart(s *cachedSession, part []byte) {
	var decoded session.Event
	var d [1]deferred // its effect stays Rejected, since no part has a reset
	c := wire.Reader(part)
	for len(c.Buffer()) > 0 && r.err == nil {
		d[0].Fields(&c)
		r.applyEvents(s, d[:], &decoded)
	}
	r.checkDecoded(c.Finish())
}

// saveParts puts in the batch all of a session but its record. That is nothing for a small one, whose record is returned.
func (r *replica) saveParts(id readgate.ID, s *cachedSession) (record []byte) {
	if p := s.parts; s.inParts() {
		if len(p.unsaved) > 0 {
			//sim:plant lost-part insert p.unsaved = nil
			r.set(r.partKey(id, p.count), p.unsaved)
			p.count, p.laterBytes, p.unsaved = p.count+1, p.laterBytes+recordBytes(len(p.unsaved)), nil
		}
		return r.encode(s)
	}
	r.deleteParts(id, s)
	whole := r.encode(s)
	small := int64(len(whole)) < min(largeSessionBytes, r.store.MemoryBytes/largeSessionShare)
	intact := s.IntactSince()
	floor := min(s.StoredFloor(), intact)
	if small && !s.unloading || s.Pruned() {
		c := wire.Writer(whole)
		if c.Added(floorGroup, floor < intact && !s.Pruned()) {
			wire.Int(&c, &floor)
		}
		return c.Buffer()
	}
	isSqueezed := !small
	if isSqueezed {
		whole = r.store.squeezer.squeeze(whole)
	}
	r.set(r.partKey(id, 0), whole)
	s.parts = &parts{count: 1, firstBytes: recordBytes(len(whole)), floor: floor, isSqueezed: isSqueezed}
	return r.encode(s)
}

func (r *replica) deleteParts(id readgate.ID, s *cachedSession) {
	if s.parts != nil {
		for number := range s.parts.count {
			r.delete(r.partKey(id, number))
		}
		s.parts = nil
	}
}
