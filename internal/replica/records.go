package replica

import (
	"readgate"
	"readgate/internal/core/session"
	"readgate/internal/storage/paged"
)

// A session's record is written to the newest page. The oldest page is dropped once a cutoff has reached it, or most of
// the pages' records have been replaced by later ones. Time never retires a read, so each session whose latest record
// is in that page is first either shrunk to a tombstone or moved to the table of sessions. One checkpoint has both steps.

// A place is where a session's record is. It is never in both.
type place uint8

const (
	nowhere place = iota
	inPages
	inTable
)

// maxHiddenBytes is how much of a node's pages may be replaced records, however few the sessions are.
const maxHiddenBytes = 256 << 20

// mayHaveRecord needs only memory.
func (r *replica) mayHaveRecord(id readgate.ID) bool {
	return r.stored.mayHave(id) || r.pages.sessions.MayHave(id)
}

// readRecord fills in a session from its record, and reports whether it has one.
func (r *replica) readRecord(id readgate.ID, into *cachedSession) bool {
	if record := r.pages.sessions.Get(id); record != nil {
		return r.checkDecoded(into.read(record, inPages))
	}
	if !r.stored.mayHave(id) {
		return false
	}
	record, found := r.lookUp(r.idKey(sessions, id))
	return found && r.checkDecoded(into.read(record, inTable))
}

// writeRecord replaces a session's record, or deletes it if the new one is nil.
func (r *replica) writeRecord(id readgate.ID, s *cachedSession, record []byte) {
	// A page's mark is a position that its sessions' last events came after.
	mark, to := uint64(r.at.stamp.Position), inPages
	switch {
	case record == nil:
		to = nowhere
	case s.Active().Position <= r.cutoff.Position: // so the next cutoff would not look for it in the pages
		to = inTable
	}
	if to == inPages {
		s.page = r.pages.sessions.Put(id, mark, record)
	} else if s.place == inPages {
		//sim:plant old-record-stays-in-page skip
		r.pages.sessions.Put(id, mark, nil)
	}
	if to == inTable {
		r.setInTable(id, record)
	} else if s.place == inTable {
		r.delete(r.idKey(sessions, id))
	}
	r.countRecord(s, -1)
	if s.place, s.storedBytes = to, 0; record != nil {
		s.storedBytes = recordBytes(len(record)) + s.parts.bytes()
	}
	r.countRecord(s, 1)
}

func (r *replica) setInTable(id readgate.ID, record []byte) {
	r.stored.add(id)
	r.set(r.idKey(sessions, id), record)
}

func (r *replica) countRecord(s *cachedSession, sign int64) {
	if r.at.sessionBytes += sign * s.storedBytes; s.place == inPages {
		r.at.pagedSessionBytes += sign * s.storedBytes
	}
}

// dropSessionPages drops the pages that are due, and reports whether it had to stop short. The caller does not hold mu.
func (r *replica) dropSessionPages() (more bool) {
	t, left := &r.pages.sessions, maxShrunk
	slack := r.store.share(min(maxHiddenBytes, r.store.SessionBytes/8))
	r.dropPages(t, func(number uint64, page paged.Page) bool {
		reached := readgate.Position(page.Mark()) < r.cutoff.Position
		if more = reached && left <= 0; left <= 0 || !reached && t.Bytes() <= 2*r.at.pagedSessionBytes+slack {
			return false
		}
		left -= r.emptyPage(number, page)
		return true
	})
	return more
}

// emptyPage prunes, or moves to the table, each session whose latest record is in a page that is
// about to be dropped. It returns their number.
func (r *replica) emptyPage(number uint64, page paged.Page) (count int) {
	var spare cachedSession
	for record := range page.Records() {
		if s := r.cachedSession(record.ID); (s == nil || s.page <= number) && r.pages.sessions.Current(number, record) {
			r.takeOutOfPage(record, &spare)
			count++
		}
	}
	return count
}

func (r *replica) takeOutOfPage(record paged.Record, spare *cachedSession) {
	s := r.cachedSession(record.ID)
	if s == nil {
		*spare = cachedSession{}
		if s = spare; !r.checkDecoded(s.read(record.Value, inPages)) {
			return
		}
	}
	r.at.pagedSessionBytes -= s.storedBytes
	if session.ActiveOf(record.Value).Position <= r.cutoff.Position {
		s.place = nowhere
		r.saveSession(record.ID, s)
		return
	}
	//sim:probe session outlived its page
	s.place = inTable
	//sim:plant session-dropped-with-page skip
	r.setInTable(record.ID, record.Value)
}
