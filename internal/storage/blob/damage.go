package blob

import "errors"

// A blob whose bytes are wrong is dropped. One that the disk will not read is only marked, since
// the fault may pass and this may be the last copy. Until it is read, put again or deleted, the store
// does not vouch for it, and does not compact its segment.

// read reads a blob into buf. It fails with ErrNotFound if the blob is damaged or unreadable.
func (s *Store) read(seg *segment, e entry, buf []byte, cachedOnly bool) ([]byte, error) {
	data, err := seg.read(e, buf, cachedOnly)
	damaged := errors.Is(err, errDamaged)
	if err == nil || errors.Is(err, ErrWouldWait) || s.opts.Sequential && !damaged {
		return data, err
	}
	if !s.condemn(e.id, location{seg.number, e.extent}, damaged) {
		return nil, ErrNotFound
	}
	if damaged {
		s.opts.Logger.Warn("dropping a damaged blob", "segment", seg.stem(), "offset", e.offset)
	} else {
		s.opts.Logger.Warn("cannot read a blob", "segment", seg.stem(), "offset", e.offset, "error", err)
	}
	if s.opts.Lost != nil {
		s.opts.Lost(e.id)
	}
	return nil, ErrNotFound
}

// condemn drops or marks the blob at a location, and reports whether that is news.
func (s *Store) condemn(id ID, at location, damaged bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.blobs[id] != at, !damaged && s.unreadable[id]:
		return false
	case damaged:
		s.drop(id)
	default:
		s.unreadable[id] = true
		s.faulty[at.segment]++
	}
	return true
}

// acquit takes the mark off a blob, if it has one. It requires s.mu.
func (s *Store) acquit(id ID) {
	if s.unreadable[id] {
		delete(s.unreadable, id)
		seg := s.segments[s.blobs[id].segment]
		if s.faulty[seg.number]--; seg.sealed {
			s.wakeCompactor(seg)
		}
	}
}

// sound reports whether a blob is stored, and not known to be unreadable. It requires s.mu.
func (s *Store) sound(id ID) bool {
	_, stored := s.blobs[id]
	return stored && !s.unreadable[id]
}
