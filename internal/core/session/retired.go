package session

// A parallel commit or a reset may end a fetch before the proof of its delivery has come. That proof still matters
// to a commit that arrived between the fetch and its end: if the fetch was delivered, the reads that it replaced do
// not count for that commit. So the commit waits for the proof, and this file applies it to the ended records.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// takeReceipt adds to a read what only its receipt says.
func (s *State) takeReceipt(read *record, receipt *event.Receipt) {
	if receipt.Overtaken && !read.feed {
		read.began = min(read.began, receipt.Began)
	}
	if receipt.Unproved {
		s.keepUndoable(read)
	}
	x := s.extra(read)
	x.reach, x.answer = cmp.Or(receipt.Reach, x.reach), receipt.Answer
	s.setExtra(read, x)
}

// deliverEnded has a fetch that has ended replace the reads that it would have, had its receipt come first.
func (s *State) deliverEnded(receipt *event.Receipt) {
	for i := range s.ended {
		read := &s.ended[i].record
		if read.requestID != receipt.RequestID {
			continue
		}
		s.takeReceipt(read, receipt)
		for j := range s.ended {
			if old := &s.ended[j]; s.shortens(read, old) {
				s.keepReplaced(read, []record{old.record})
				old.until = read.answered()
			}
		}
	}
}

// awaitsEnded reports whether an ended fetch, if it turns out to have been delivered, had replaced a read of another version by a position.
func (s *State) awaitsEnded(at readgate.Position) bool {
	var replaceable map[string][]*ended
	for i := range s.endedAfter(at) {
		if old := &s.ended[i]; at < old.until && (old.feed || old.decided != 0 && old.decided < at) {
			if replaceable == nil {
				replaceable = map[string][]*ended{}
			}
			name := s.subject(&old.record).Name
			replaceable[name] = append(replaceable[name], old)
		}
	}
	return replaceable != nil && slices.ContainsFunc(s.ended, func(e ended) bool {
		return e.requestID != 0 && e.answered() <= at && slices.ContainsFunc(replaceable[s.subject(&e.record).Name], func(old *ended) bool {
			return e.version != old.version && s.shortens(&e.record, old)
		})
	})
}
