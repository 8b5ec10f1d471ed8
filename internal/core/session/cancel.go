package session

// A client may cancel a call by a separate notice, and then ignores the answer.
// A cancelled read still counts, but it replaces nothing and permits no write.
//
// The gateway that serves the call cannot see to that, because the notice may
// reach another node, and at any time. So the notice is an event of the session,
// and there are three cases:
//
//   - It comes before the read is recorded, as when the read is held for its turn.
//     The session remembers the notice, and records the read as it would a HEAD.
//   - It comes before the read is delivered. The record stops being a fetch.
//   - It comes afterwards. The record has kept the records that it replaced, and
//     they count again.
//
// A client may use an ID again, so a record with the notice's ID may be of an earlier call, while
// the cancelled one is still to come. The session therefore keeps every notice. The first call that
// a notice stops spends it: a call that arrives after that is a new one, and goes ahead.
//
// If fetch C replaces B, which had replaced A, then C keeps an exact copy of B, but only a summary of A. A summary
// has the oldest version and permits no write, so it can cause a needless rejection and never a wrong accept.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

const (
	maxNotices = 1024
	// unmet is the value of until in a notice that has not yet stopped a call.
	unmet readgate.Position = math.MaxUint64
	// anyCall is the call of a record that stands for several calls, so that any notice undoes it.
	anyCall event.CallID = 0
)

// A Notice says that a client has cancelled a call.
type Notice struct {
	call event.CallID
	// until is where the notice stopped a call. A call that arrives later is a new one with the same ID.
	until readgate.Position
	time  time.Duration
}

func (n *Notice) cancels(call event.Call) bool { return n.call == call.ID && call.After < n.until }

// Cancelled reports whether the session's client has cancelled a call. If a notice that says so is
// not spent yet, it also returns the event that spends it.
func (v *View) Cancelled(call event.Call) (cancelled bool, spend *event.Notice) {
	for _, n := range v.Notices {
		if cancelled = cancelled || n.cancels(call); n.cancels(call) && n.until == unmet {
			spend = &event.Notice{Call: n.call, Spent: n.time + 1}
		}
	}
	return cancelled, spend
}

func (s *State) spendNotices(h *event.Header, at readgate.Position, spent *event.Notice) {
	s.advance(h, at)
	for i := range s.notices {
		if n := &s.notices[i]; n.call == spent.Call && n.time < spent.Spent {
			n.until = min(n.until, at)
		}
	}
}

// Cancel records that the client will ignore the answer to a call.
func (s *State) Cancel(h *event.Header, at readgate.Position, call event.CallID) {
	s.advance(h, at)
	s.undo(Notice{call: call, until: unmet, time: h.Time})
}

// undo applies a notice, and keeps it.
func (s *State) undo(notice Notice) {
	call := notice.call
	for p := range s.pages.all() {
		if records, found := s.cancelAmong(p.records, call); found {
			p.records, p.decided, s.offer = records, false, nil
		}
	}
	for i := range len(s.ended) { // a commit in flight may still be judged by these
		e := s.ended[i]
		records, _ := s.cancelAmong([]record{e.record}, call)
		for _, r := range records {
			if r.first == e.first {
				s.ended[i].record = r
			} else {
				s.ended = append(s.ended, ended{r, e.until, e.time, e.retired})
			}
		}
	}
	s.undoGrounds(func(g ground) bool { return g.undoable && (g.call == call || g.call == anyCall) })
	s.keepNotice(notice)
}

func (s *State) keepNotice(notice Notice) {
	s.forgetNotices()
	s.notices = append(s.notices, notice)
}

// cancelAmong returns sorted records as they would be had a call never been
// delivered, and whether it was among them. It leaves its argument as it is.
func (s *State) cancelAmong(records []record, call event.CallID) (result []record, found bool) {
	result = make([]record, 0, len(records))
	for _, r := range records {
		if r.undoable {
			replaced, within := s.cancelAmong(s.replaced(&r), call)
			switch {
			case r.call == call, r.call == anyCall:
				//sim:plant cancelled-fetch-replaces skip
				result = append(result, replaced...)
				r.fetched, r.undoable, found = false, false, true
				s.setReplaced(&r, nil)
			case within:
				found = true
				s.setReplaced(&r, replaced)
			}
		}
		result = append(result, r)
	}
	if found {
		slices.SortStableFunc(result, func(a, b record) int {
			return cmp.Or(s.subject(&a).Compare(s.subject(&b)), cmp.Compare(a.first, b.first))
		})
	}
	return result, found
}

func (s *State) forgetNotices() {
	n := max(0, len(s.notices)-maxNotices)
	for n < len(s.notices) && s.active.Time-s.notices[n].time > timing.KeepNotices {
		n++
	}
	if n > 0 {
		s.forgetNotice(s.notices[n-1].time)
	}
	s.notices = slices.Delete(s.notices, 0, n)
}

// asCall prepares the new record of a call that its client can cancel. If the notice has already
// come, the record is no fetch. Otherwise it keeps the call's ID, so that a later notice can undo it.
func (s *State) asCall(r record, call event.Call) record {
	if call.ID == 0 {
		return r
	}
	s.forgetNotices()
	for i := range s.notices {
		if n := &s.notices[i]; n.cancels(call) {
			n.until, r.fetched = min(n.until, r.first), false
		}
	}
	if r.fetched {
		r.undoable, r.call, s.calls = true, call.ID, true
	}
	return r
}

// keepReplaced has a fetch that can be cancelled keep the records that it is about to replace.
func (s *State) keepReplaced(r *record, records []record) {
	if !r.undoable {
		return
	}
	replaced := slices.Clip(s.replaced(r)) // a page may replace more than once
	for _, old := range records {
		if replaced, _ := s.against(r, &old); !replaced {
			continue
		}
		s.setReplaced(&old, s.summary(s.replaced(&old)))
		replaced = append(replaced, old)
	}
	s.setReplaced(r, replaced)
}

// disownReplaced disowns the records that r has replaced, up to a position. If r is cancelled they
// count again, but permit no write.
func (a *annex) disownReplaced(r *record, upTo readgate.Position) {
	if len(a.replaced(r)) == 0 {
		return
	}
	replaced := slices.Clone(a.replaced(r))
	for i := range replaced { // what these replaced is a summary, which has no such right
		replaced[i].disown(upTo)
	}
	a.setReplaced(r, replaced)
}

// summary returns at most one record, which is stale whenever any of some
// replaced records is, or any that they replaced. It permits no write.
func (s *State) summary(replaced []record) []record {
	if len(replaced) == 0 {
		return nil
	}
	oldest := &replaced[0]
	sum := []record{s.about(s.subject(oldest), record{version: oldest.version, first: oldest.first})}
	s.setExtra(&sum[0], extra{reach: s.extra(oldest).reach, answer: s.answer(oldest)})
	s.summarize(&sum[0], replaced)
	return sum
}

func (s *State) summarize(sum *record, records []record) {
	for i := range records {
		r := &records[i]
		if s.mergeAnswer(sum, r); r.first < sum.first && !r.isSearch() {
			sum.version = r.version
		}
		s.widen(sum, r)
		s.addGrounds(sum, s.grounds(r))
		sum.first, sum.last, sum.decided = min(sum.first, r.first), max(sum.last, r.last), max(sum.decided, r.decided)
		s.summarize(sum, s.replaced(r))
	}
}

// mergeUndos works out what a cancellation must bring back once record a has been merged with a later one, b. The
// merged record rests on b's fetch alone, as if a's had been cancelled, so cancelling b's call brings back what both
// replaced. A listing's later page need not show what the earlier did, so there any notice undoes the merged record.
func (s *State) mergeUndos(a, b *record) {
	if !b.undoable || b.requestID != 0 {
		return
	}
	replaced := s.replaced(b)
	if a.call = b.call; a.undoable {
		if replaced = s.summary(slices.Concat(s.replaced(a), replaced)); a.listing {
			a.call = anyCall
		}
	}
	a.undoable = true
	s.setReplaced(a, replaced)
}

// cancelFields codes the notices and the records' undos. They come last in a
// session's disk format, and are left out if there are none.
func (s *State) cancelFields(c *wire.Codec) {
	present := len(s.notices) > 0 || s.anyUndoable()
	if c.Reading() {
		s.notices = nil
	}
	if c.Added(1, present) {
		wire.Slice(c, &s.notices)
		for p := range s.pages.all() {
			s.undoFields(c, p.records)
		}
		if c.Reading() {
			s.calls = true
		}
	}
}

func (a *annex) undoFields(c *wire.Codec, records []record) {
	for i := range records {
		r := &records[i]
		if c.Bool(&r.undoable); !r.undoable {
			continue
		}
		r.call.Fields(c)
		replaced := a.replaced(r)
		a.recordsFields(c, wire.Len(c, &replaced))
		if a.undoFields(c, replaced); c.Reading() {
			a.setReplaced(r, replaced)
		}
	}
}

// Fields implements wire.Message.
func (n *Notice) Fields(c *wire.Codec) {
	n.call.Fields(c)
	wire.Int(c, &n.until)
	wire.Int(c, &n.time)
}

func (s *State) anyUndoable() bool {
	if s.calls {
		for p := range s.pages.all() {
			if slices.ContainsFunc(p.records, func(r record) bool { return r.undoable }) {
				return true
			}
		}
	}
	return false
}
