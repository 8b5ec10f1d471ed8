package session

// A delivery is taken back if TCP shows that the answer was never taken. A reset of the connection shows
// that without proving it, since some clients end every connection so. They must get through. So after
// a fetch has been taken back without proof, the next of the same version is not.

import (
	"slices"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A suspicion is what a fetch has to do with resets of connections.
type suspicion uint8

const (
	unsuspected suspicion = iota
	suspected             // it was taken back without proof, and is the last fetch of its subject
	spared                // it can be taken back only with proof
)

// suspicionOf returns the suspicion that a new fetch starts with.
func (s *State) suspicionOf(fetch *record) (its suspicion) {
	records := s.pages.of(fetch.Subject)
	for i := range records {
		old := &records[i]
		// Each page of a listing has its own version, so there only a decision tells one listing from the next.
		repeats := old.version == fetch.version || fetch.Listing && old.decided != 0
		continues := old.decided == 0 && (old.version == fetch.version || fetch.Listing)
		if old.suspicion == suspected && repeats || old.suspicion == spared && continues {
			its = spared
		}
		if old.suspicion == suspected {
			old.suspicion = unsuspected
		}
	}
	return its
}

// takeBack applies the news that a fetch never reached its agent, and reports whether it stands all the same.
//
// If the fetch has been settled, what it replaced is gone, so a read of version 0 stands in for that. It is stale if anything
// could be, and the next fetch replaces it. If the fetch has itself been replaced or retired, nothing is left to do.
func (s *State) takeBack(receipt *event.Receipt) (stands bool) {
	records := s.pages.of(receipt.Subject)
	i := slices.IndexFunc(records, func(r record) bool { return r.first == receipt.Again.First && r.fetched })
	if i < 0 {
		return false
	}
	fetch := &records[i]
	if receipt.Again.Unproved {
		if fetch.suspicion == spared {
			return true
		}
		fetch.suspicion = suspected
	}
	if fetch.requestID == 0 {
		fetch.fetched = false
		s.insert(record{Subject: fetch.Subject, last: fetch.first, decided: fetch.first, reach: fetch.reach})
	}
	return false
}

// suspicionFields codes the records' suspicions. They are left out if there are none.
func (s *State) suspicionFields(c *wire.Codec) {
	present := false
	for p := range s.pages.all() {
		present = present || slices.ContainsFunc(p.records, func(r record) bool { return r.suspicion != unsuspected })
	}
	if c.Added(4, present) {
		for p := range s.pages.all() {
			for i := range p.records {
				wire.Int(c, &p.records[i].suspicion)
			}
		}
	}
}
