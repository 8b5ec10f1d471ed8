package session

// A take-back is the news that a fetch's answer never reached its agent, though it was written.
// The session remembers that it has had one until its next reset, and gateways then ask each of
// its fetches for proof; see package delivery.
//
// A fetch that replaces a stale read mostly has that proof, and is never taken back. Behind an HTTP proxy it has none. It is
// then treated as a call that can be cancelled: it keeps what it replaces, and its take-back is the notice; see cancel.go.

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// callOfDrop returns the call that is cancelled by the take-back of an unproved fetch. It is even, and those of clients are odd.
func callOfDrop(fetch readgate.Position) event.CallID { return ^event.CallID(fetch) << 1 }

// cancellable reports whether the record's client can undo it by a notice.
func (r *record) cancellable() bool { return r.undoable && r.call != callOfDrop(r.first) }

func (g ground) cancellable() bool { return g.undoable && g.call != callOfDrop(g.first) }

// keepUndoable lets an unproved fetch be undone, unless it can be already.
func (s *State) keepUndoable(r *record) {
	//sim:plant unproved-fetch-is-final true
	if r.undoable || !r.fetched {
		return
	}
	r.undoable, r.call, s.calls = true, callOfDrop(r.first), true
}

// takeBack applies that news. If the fetch has been replaced or retired, only the records that rest on it or keep it are left; see grounds.go.
//
// If it has been settled, what it replaced is gone, so a read of version 0 stands in
// for that. It is stale if anything could be, and the next fetch replaces it.
func (s *State) takeBack(receipt *event.Receipt) {
	at := receipt.Again.First
	records := s.recordsOf(receipt.Subject)
	if receipt.Nested {
		for i := range records {
			s.takeBackReplaced(&records[i], at)
		}
		for i := range s.ended { // a commit in flight may still be judged by these
			if r := &s.ended[i].record; s.subject(r) == receipt.Subject {
				s.takeBackReplaced(r, at)
			}
		}
	}
	standIns, found := s.takeBackAmong(records, at)
	for _, r := range standIns {
		s.insert(r)
	}
	if s.undoGrounds(func(g ground) bool { return g.first <= at && at <= g.last }) || found {
		s.takenBack = true
	}
	// The notice stops no later call. It tells receivers, and uploads that hold an earlier view.
	if notice := (Notice{call: callOfDrop(at), time: s.active.Time}); receipt.Unproved {
		s.undo(notice)
	} else if receipt.Server != event.UnnamedServer {
		s.keepNotice(notice)
	}
}

// takeBackAmong doubts the fetch at a position, if it is among one subject's records. It returns the read that stands in, if any.
func (a *annex) takeBackAmong(records []record, at readgate.Position) (standIns []record, found bool) {
	i := slices.IndexFunc(records, func(r record) bool { return r.first == at && r.fetched })
	if i < 0 {
		return nil, false
	}
	fetch := &records[i]
	if fetch.doubt(true); fetch.requestID != 0 {
		return nil, true
	}
	standIn := a.about(a.subject(fetch), record{last: fetch.first, decided: fetch.first})
	if fetch.feed { // which has replaced nothing older than its page's start
		standIn.version = max(1, fetch.began) - 1
	}
	a.setReach(&standIn, a.extra(fetch).reach, nil)
	a.mergeAnswer(&standIn, fetch)
	return []record{standIn}, true
}

// takeBackReplaced does that among the records that count again if r is cancelled.
func (a *annex) takeBackReplaced(r *record, at readgate.Position) {
	replaced := slices.Clone(a.replaced(r))
	if standIns, found := a.takeBackAmong(replaced, at); found {
		a.setReplaced(r, append(standIns, replaced...))
	}
}

// skipSuspicions reads past group 4 of the disk format, which is no longer written, and reports whether it was there.
// Format 6 wrote it only for a session that had had a take-back: one number for the session, and one for each record.
func (s *State) skipSuspicions(c *wire.Codec) (found bool) {
	if found = c.Added(4, false); found {
		for range 1 + s.pages.count() {
			wire.Int(c, new(uint8))
		}
	}
	return found
}
