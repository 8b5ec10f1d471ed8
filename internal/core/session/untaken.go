package session

// A delivery is taken back if TCP shows that the answer was never taken. A reset of the connection shows
// that without proving it, since some clients end every connection so. They must get through. So once a commit
// has been rejected with a fetch that was taken back without proof, that subject's fetches are spared until
// a commit is accepted. Between two accepts, resets thus cost at most one rejection for each subject.
// If a fetch that was spared is reset too, that is the client's habit, and all its fetches are spared while that lasts.

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A suspicion is what a fetch has to do with resets of connections.
type suspicion uint8

const (
	unsuspected suspicion = iota
	suspected             // it was taken back without proof
	spared                // it can be taken back only with proof
)

// habitAccepts is how many accepted commits with no reset end a habit. A client may make several from one fetch.
const habitAccepts = 4

// suspicionOf returns the suspicion that a new fetch of a subject starts with.
func (s *State) suspicionOf(subject readgate.Subject) suspicion {
	if slices.ContainsFunc(s.pages.of(subject), func(old record) bool {
		return old.suspicion == suspected && old.decided > s.accepted || old.suspicion == spared && old.first > s.accepted
	}) {
		return spared
	}
	return unsuspected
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
		if s.habit > 0 || fetch.suspicion == spared {
			s.habit = habitAccepts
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
	if c.Reading() {
		s.habit = 0
	}
	present := s.habit > 0
	for p := range s.pages.all() {
		present = present || slices.ContainsFunc(p.records, func(r record) bool { return r.suspicion != unsuspected })
	}
	if c.Added(4, present) {
		wire.Int(c, &s.habit)
		for p := range s.pages.all() {
			for i := range p.records {
				wire.Int(c, &p.records[i].suspicion)
			}
		}
	}
}
