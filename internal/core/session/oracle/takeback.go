package oracle

// A take-back is the news that a fetch's answer never reached its agent, though it was written.
// The session remembers that it has had one until its next reset, and gateways then ask each of
// its fetches for proof; see package delivery.

import (
	"slices"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// takeBack applies that news. If the fetch has been replaced or retired, nothing is left to do.
//
// If it has been settled, what it replaced is gone, so a read of version 0 stands in
// for that. It is stale if anything could be, and the next fetch replaces it.
func (s *State) takeBack(receipt *event.Receipt) {
	records := s.pages.of(receipt.Subject)
	i := slices.IndexFunc(records, func(r record) bool { return r.first == receipt.Again.First && r.fetched })
	if i < 0 {
		return
	}
	s.takenBack = true
	if fetch := &records[i]; fetch.requestID == 0 {
		fetch.doubt(true)
		standIn := record{Subject: fetch.Subject, last: fetch.first, decided: fetch.first, reach: fetch.reach}
		standIn.mergeAnswer(fetch)
		s.insert(standIn)
	}
}

// skipSuspicions reads past group 4. In format 6 it had a number for the session and one for each
// record, which said whose resets to overlook. Only a session that had had a take-back has it.
func (s *State) skipSuspicions(c *wire.Codec) (found bool) {
	if found = c.Added(4, false); found {
		for range 1 + s.pages.count() {
			wire.Int(c, new(uint8))
		}
	}
	return found
}
