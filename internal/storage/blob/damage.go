package blob

import "errors"

// A blob whose bytes are wrong is dropped. One that the disk will not read is only marked, since
// the fault may pass and this may be the last copy. Until it is read, put again or deleted, the store
// does not vouch for it, and does not compact its segment.

// read reads a blob into buf. It fails with ErrNotFound if the blob is damaged or unreadable.
func (s *Store) read(seg *segment, e entry, buf []byte, p patience) ([]byte, error) {
	id, data, err := s.readRecord(seg, e.extent, buf, p)
	if err == nil && id != e.id {
		data, err = nil, errDamaged
	}
	if err == nil || errors.Is(err, ErrWouldWait) || s.opts.Sequential && !errors.Is(err, errDamaged) {
		return data, err
	}
	if s.condemn(digestOf(e.id), seg, e.extent, err) && s.opts.Lost != nil {
		s.opts.Lost(e.id)
	}
	return nil, ErrNotFound
}

// condemn drops or marks a blob whose read has failed, and reports whether that is news.
func (s *Store) condemn(key digest, seg *segment, at extent, why error) bool {
	damaged := errors.Is(why, errDamaged)
	s.mu.Lock()
	found := s.blobs.get(key)
	news := found.location() == location{seg.number, at} && (damaged || !found.unreadable())
	if news && damaged {
		s.drop(key)
	} else if news {
		s.blobs.update(key, func(was slot) slot {
			was.offsetAndMark |= unreadableBit
			return was
		})
		s.faulty[seg.number]++
	}
	s.mu.Unlock()
	if news && damaged {
		s.opts.Logger.Warn("dropping a damaged blob", "segment", seg.stem(), "offset", at.offset)
	} else if news {
		s.opts.Logger.Warn("cannot read a blob", "segment", seg.stem(), "offset", at.offset, "error", why)
	}
	return news
}

// acquit takes the mark off a blob, if it has one. It requires s.mu.
func (s *Store) acquit(key digest) {
	if found := s.blobs.get(key); found.unreadable() {
		s.blobs.update(key, func(was slot) slot { return newSlot(was.location(), was.claim()) })
		seg := s.segments[found.segment]
		if s.faulty[seg.number]--; seg.sealed {
			s.wakeCompactor(seg)
		}
	}
}
