package blob

import (
	"errors"
	"slices"
	"time"
)

const (
	// The compactor copies in steps, each riding on one of the writer's syncs. A
	// step is twice what was put since the last, within these bounds: small
	// enough not to delay puts, large enough to outrun them.
	minStepBytes = 128 << 10
	maxStepBytes = 8 << 20
	// A step's blobs lie among garbage, within about prefetchSteps times its size.
	prefetchSteps = 4

	// The free bytes over freeShare are room for garbage, until nothing has been put for quietAfter.
	freeShare, quietAfter = 4, 30 * time.Second

	// On a tight disk a segment is compacted if its size over tightShare is garbage. That is twice the padding of the smallest steps.
	tightShare = minStepBytes / pageBytes / 2

	usualSpares = 3
	// SlackSegments are those spares, the active segment, and one that is being emptied.
	SlackSegments = usualSpares + 2
)

// maxSpares returns how many emptied files to keep. A busy log loses about half of its segments at each cut, and needs as many
// before the next. Spares are used before any new file, so they never take a store past the size that it has had. It requires s.mu.
func (s *Store) maxSpares() int {
	switch {
	case s.tight:
		return 0
	case s.opts.Sequential:
		return max(usualSpares, len(s.segments))
	}
	return usualSpares
}

// due reports whether to compact seg, supposing that it is the sparsest. One that is all garbage costs nothing, and
// a sequential store waits for that. Another store lets garbage grow to half of its live bytes, and to twice them while there is room.
// The sparsest segment is then over a third garbage, so compacting it always gains. It requires s.mu.
func (s *Store) due(seg *segment) bool {
	live := s.sealedLiveBytes
	return seg.liveBytes == 0 || !s.opts.Sequential && s.sealedBytes-live > max(live/2, min(2*live, s.roomBytes))
}

// NoteFreeBytes tells the store how much of its disk is free. Call it about once a second.
//
// The longer that compaction waits, the less is left to copy: under even churn 0.7 bytes for each byte that is put
// with garbage at half the live bytes, and 0.06 at twice them. A store that is quiet has time, and gives the room back.
func (s *Store) NoteFreeBytes(free int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.notedPutBytes != s.putBytes {
		s.notedPutBytes, s.lastBusy = s.putBytes, time.Now()
	}
	room := free / freeShare
	if time.Since(s.lastBusy) > quietAfter {
		room = 0
	}
	if room < s.roomBytes {
		s.compactable.Signal()
	}
	s.freeBytes, s.roomBytes = free, room
}

// NoteTight tells the store whether its disk is so full that room matters more than work. It then keeps no spares, and little garbage.
func (s *Store) NoteTight(tight bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tight || tight {
		s.compactable.Signal()
	}
	s.tight = tight
}

// NoteReserve tells the store how much its writes can take beyond the free bytes. That matters only on a tight disk.
func (s *Store) NoteReserve(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserveBytes = bytes
}

// fits reports whether the copies of seg would leave some room. Once begun they cannot be put off, so the node would wait. It requires s.mu.
func (s *Store) fits(seg *segment) bool {
	return !s.tight || s.freeBytes+s.reserveBytes > seg.liveBytes+seg.liveBytes/4
}

// relieves reports whether the disk is tight, would gain by compacting seg, and has room for the copies meanwhile. It requires s.mu.
func (s *Store) relieves(seg *segment) bool {
	return s.tight && seg.fileBytes-seg.liveBytes > seg.fileBytes/tightShare+2*pageBytes && s.freeBytes > 2*seg.liveBytes
}

// wakeCompactor follows a change to a sealed segment. It requires s.mu.
func (s *Store) wakeCompactor(changed *segment) {
	if s.due(changed) {
		s.compactable.Signal()
	}
}

// compact empties and retires segments until the store stops.
func (s *Store) compact() error {
	c := compactor{Store: s, stepBytes: minStepBytes}
	for {
		seg, isSpare := s.awaitSparsest()
		if seg == nil {
			return nil
		}
		if isSpare {
			if err := s.dir.remove(seg); err != nil {
				return err
			}
			continue
		}
		if err := c.evacuate(seg); err != nil {
			return err
		}
		if err := s.retire(seg); err != nil {
			return err
		}
	}
}

// awaitSparsest returns the next segment to compact or spare to remove, or nil if the store has stopped.
func (s *Store) awaitSparsest() (seg *segment, isSpare bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.compacting = nil; s.err == nil; {
		if len(s.spares) > s.maxSpares() || len(s.spares) > 0 && !s.reusable(s.spares[0]) {
			s.compacting, s.spares = s.spares[0], s.spares[1:]
			return s.compacting, true
		}
		if s.compacting = s.sparsest(); s.compacting != nil {
			return s.compacting, false
		}
		s.compactable.Wait()
	}
	return nil, false
}

// worthCompacting requires s.mu. The garbage that makes a segment due may all be in faulty ones, so its own counts too.
func (s *Store) worthCompacting(seg *segment) bool {
	return s.relieves(seg) || s.hasRoomToWipe(seg) || s.due(seg) && (seg.liveBytes == 0 || 2*seg.fileBytes > 3*seg.liveBytes && s.fits(seg))
}

// sparsest returns nil if no segment is worth compacting. It requires s.mu.
func (s *Store) sparsest() (sparsest *segment) {
	for _, seg := range s.segments {
		if seg.sealed && s.faulty[seg.number] == 0 && s.worthCompacting(seg) && (sparsest == nil || seg.density() < sparsest.density()) {
			sparsest = seg
		}
	}
	return sparsest
}

// A compactor is what one evacuation leaves to the next.
type compactor struct {
	*Store
	stepBytes int64
	buf       []byte
}

// evacuate returns once every live blob of seg that can be read has a synced copy elsewhere.
func (c *compactor) evacuate(seg *segment) (err error) {
	entries := c.liveEntries(seg)
	for err == nil && len(entries) > 0 {
		putBefore := c.bytesPut()
		entries, err = c.step(seg, entries)
		c.stepBytes = min(max(2*(c.bytesPut()-putBefore), minStepBytes), maxStepBytes)
	}
	return err
}

// step copies the first few of entries and returns the others.
func (c *compactor) step(seg *segment, entries []entry) (rest []entry, err error) {
	var copies []*write
	c.prefetch(seg, int64(entries[0].offset), min(seg.fileBytes, int64(entries[0].offset)+prefetchSteps*c.stepBytes))
	for c.buf = c.buf[:0]; len(entries) > 0 && int64(len(c.buf)) < c.stepBytes; entries = entries[1:] {
		e, start := entries[0], len(c.buf)
		c.buf = slices.Grow(c.buf, int(e.recordBytes()))[:start+int(e.recordBytes())]
		data, err := c.read(seg, e, c.buf[start:], waiting)
		if err == nil {
			copies = append(copies, &write{id: e.id, data: data, from: location{seg.number, e.extent}})
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return entries, c.copy(copies)
}

func (s *Store) bytesPut() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.putBytes
}

// copy has the writer append copies, and waits until they are synced.
func (s *Store) copy(copies []*write) error {
	if len(copies) == 0 {
		return nil
	}
	// The writer keeps the queue's order and stays failed once it fails, so the
	// last copy answers for all.
	synced := make(chan error, 1)
	copies[len(copies)-1].done = []func(error){func(err error) { synced <- err }}
	s.mu.Lock()
	if err := s.err; err != nil {
		s.mu.Unlock()
		return err
	}
	// Copies go first. Behind a backlog of puts they would starve, and overload
	// would fill the disk rather than be refused.
	s.queue = slices.Insert(s.queue, 0, copies...)
	s.writable.Signal()
	s.mu.Unlock()
	return <-synced
}

// retire disposes of a segment, if it is empty. Its file is kept for reuse if there is
// room: overwriting needs no new blocks, so a sync need not commit the file
// system's journal, which the Raft log shares.
func (s *Store) retire(seg *segment) error {
	s.mu.Lock()
	empty := seg.liveBytes == 0
	s.mu.Unlock()
	if !empty {
		return nil
	}
	seg.readers.Wait() // no location names seg, so no reader can join
	s.mu.Lock()
	delete(s.segments, seg.number)
	file := s.takeFile(seg)
	seg.entries = nil
	s.sealedBytes -= seg.fileBytes
	_, faulty := s.faulty[seg.number]
	delete(s.faulty, seg.number)
	// An oversized file would make its next segment look sparse even when full.
	reuse := len(s.spares) < s.maxSpares() && s.reusable(seg) && !faulty && seg.fileBytes <= ReusableBytes(s.opts.SegmentBytes)
	if reuse {
		s.spares = append(s.spares, seg)
	}
	s.mu.Unlock()
	if file.release(); reuse {
		return nil
	}
	return s.dir.remove(seg)
}

// ReusableBytes is the size up to which a file is kept for reuse. Its last blob may take it past a segment's.
func ReusableBytes(segmentBytes int64) int64 { return segmentBytes * 9 / 8 }
