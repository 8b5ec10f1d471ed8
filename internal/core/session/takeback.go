package session

// A take-back is the news that a fetch's answer never reached its agent, though it was written.
// The session remembers that it has had one until its next reset, and gateways then ask each of
// its fetches for proof; see package delivery.

import (
	"slices"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// takeBack applies that news. If the fetch has been replaced or retired, only the records that rest on it are left; see grounds.go.
//
// If it has been settled, what it replaced is gone, so a read of version 0 stands in
// for that. It is stale if anything could be, and the next fetch replaces it.
func (s *State) takeBack(receipt *event.Receipt) {
	if at := receipt.Again.First; s.undoGrounds(func(g ground) bool { return g.first <= at && at <= g.last }) {
		s.takenBack = true
	}
	records := s.recordsOf(receipt.Subject)
	i := slices.IndexFunc(records, func(r record) bool { return r.first == receipt.Again.First && r.fetched })
	if i < 0 {
		return
	}
	s.takenBack = true
	if fetch := &records[i]; fetch.requestID == 0 {
		fetch.doubt(true)
		standIn := s.about(receipt.Subject, record{last: fetch.first, decided: fetch.first})
		if fetch.feed { // which has replaced nothing older than its page's start
			standIn.version = max(1, fetch.began) - 1
		}
		s.setReach(&standIn, s.extra(fetch).reach, nil)
		s.mergeAnswer(&standIn, fetch)
		s.insert(standIn)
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
