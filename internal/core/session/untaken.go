package session

import (
	"slices"

	"readgate/internal/core/event"
)

// takeBack applies the news that a fetch which was settled as delivered never reached its agent.
//
// What it replaced is gone, so a read of version 0 stands in for that. It is stale if anything could
// be, and the next fetch replaces it. If the fetch has itself been replaced or retired, nothing is left to do.
func (s *State) takeBack(receipt *event.Receipt) {
	records := s.pages.of(receipt.Subject)
	i := slices.IndexFunc(records, func(r record) bool { return r.first == receipt.Again.First && r.fetched && r.requestID == 0 })
	if i < 0 {
		return
	}
	fetch := &records[i]
	fetch.fetched = false
	s.insert(record{Subject: fetch.Subject, last: fetch.first, decided: fetch.first, reach: fetch.reach})
}
