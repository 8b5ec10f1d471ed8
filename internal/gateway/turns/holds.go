package turns

import (
	"cmp"
	"slices"
	"time"
)

// A hold is a request that has not been answered. It stands in lines at the shards that it waits for,
// so a step visits only the holds of the shards that it touches.
type hold struct {
	Request
	waiter   *waiter // nil for a commit
	began    time.Time
	answer   func(Answer) // nil once it has been called
	pressing bool         // it is in Queues.pressing

	place, serial uint64   // its order in every line. A commit has place 0
	writes, wants []*shard // where it stands; see file and want
}

func (h *hold) deadline() time.Time { return h.began.Add(h.Timeout + h.Extra) }

func (h *hold) compare(other *hold) int {
	if h.place != other.place {
		return cmp.Compare(h.place, other.place)
	}
	return cmp.Compare(h.serial, other.serial)
}

// A line is some holds, oldest first.
type line []*hold

// ahead returns how many in the line are older than a hold.
func (l line) ahead(h *hold) int {
	n, _ := slices.BinarySearchFunc(l, h, (*hold).compare)
	return n
}

func (l *line) add(h *hold) { *l = slices.Insert(*l, l.ahead(h), h) }

func (l *line) remove(h *hold) {
	if i := l.ahead(h); i < len(*l) && (*l)[i] == h {
		*l = slices.Delete(*l, i, i+1)
	}
}

// lineAt returns the line that the hold joins at a shard that it writes.
func (h *hold) lineAt(s *shard) *line {
	if h.waiter == nil {
		return &s.commits
	}
	return &s.held
}

// file moves the hold to the lines of the shards that it would write.
func (h *hold) file(writes []*shard) {
	for _, s := range h.writes {
		h.lineAt(s).remove(h)
	}
	for _, s := range writes {
		h.lineAt(s).add(h)
	}
	h.writes = writes
}

// want notes which shards a read needs for its turn, when it cannot have them yet.
func (h *hold) want(shards []*shard) {
	if slices.Equal(h.wants, shards) {
		return
	}
	for _, s := range h.wants {
		s.wanting.remove(h)
	}
	for _, s := range shards {
		s.wanting.add(h)
	}
	h.wants = shards
}

// sparedFrom reports whether the shard is kept for a read that is older than h. The oldest waiter on all of its shards
// has those that are free kept for it, or they might never be free together. Keeping them for everybody would idle most.
func (s *shard) sparedFrom(h *hold) bool {
	if len(s.wanting) == 0 {
		return false
	}
	first := s.wanting[0]
	return first.compare(h) < 0 && !slices.ContainsFunc(first.wants, func(s *shard) bool { return s.wanting[0] != first })
}

// peers returns the line that has the hold, whichever shards it waits for.
func (q *Queues) peers(h *hold) *line {
	if h.waiter == nil {
		return &q.commits
	}
	return &h.waiter.holds
}

// keep makes a request wait, at least until the next dispatch.
func (q *Queues) keep(h *hold) {
	q.held++
	q.serials++
	if h.serial = q.serials; h.waiter == nil {
		h.file(q.claim(h.Writes, nil, len(h.Writes)))
	} else {
		h.place = h.waiter.place
		h.file(h.waiter.writes)
	}
	q.peers(h).add(h)
	q.woken = append(q.woken, h)
}

// release answers a hold. It counts as ahead of others until the dispatch ends, since its session is about to return.
func (q *Queues) release(h *hold, a Answer) {
	if h.answer != nil {
		h.answer(a)
		h.answer = nil
		h.want(nil)
		q.released = append(q.released, h)
	}
}

// sweep takes the holds that have been answered out of their lines.
func (q *Queues) sweep() {
	for _, h := range q.released {
		if h.waiter == nil {
			q.unclaim(h.writes)
		}
		h.file(nil)
		q.peers(h).remove(h)
	}
	q.held -= len(q.released)
	clear(q.released)
	q.released = q.released[:0]
}

// wake has the next dispatch look at all that waits for some shards.
func (q *Queues) wake(shards []*shard) {
	for _, s := range shards {
		if s.wokenFor == q.dispatches+1 {
			continue
		}
		s.wokenFor = q.dispatches + 1
		q.woken = append(append(q.woken, s.commits...), s.held...)
		for _, h := range s.wanting {
			if len(h.wants) > len(h.writes) {
				q.woken = append(q.woken, h) // it would guard the shard
			}
		}
	}
}

// wakeAll has the next dispatch look at every hold.
func (q *Queues) wakeAll() {
	q.woken = append(q.woken[:0], q.commits...)
	for _, w := range q.present {
		q.woken = append(q.woken, w.holds...)
	}
}
