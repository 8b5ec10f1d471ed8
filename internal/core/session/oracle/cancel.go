package oracle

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
// A client may use an ID again, so a record with it does not show that the call has come. A notice
// therefore waits for a call in any case. The first that it stops spends it, for calls that arrive later.
//
// A record keeps exactly what it replaced, but only a summary of what those
// replaced in their turn. The summary has the oldest version and permits no write,
// so it can cause a needless rejection and never a wrong accept.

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
	// unmet is the end of a notice that has not yet stopped a call.
	unmet readgate.Position = math.MaxUint64
	// anyCall is in the undo of a record that stands for several calls, so that any notice undoes it.
	anyCall event.CallID = 0
)

// An undo is what it takes to cancel a fetch. Copies of a record share it, so it is never changed.
type undo struct {
	call     event.CallID
	replaced []record
}

// A Notice says that a client has cancelled a call.
type Notice struct {
	call event.CallID
	// until is where the notice stopped a call. A call that arrives later is a new one with the same ID.
	until readgate.Position
	time  time.Duration
}

func (n *Notice) cancels(call event.Call) bool { return n.call == call.ID && call.After < n.until }

// Cancelled reports whether the session's client has cancelled a call. It also returns
// what spends the notices that say so, or nil if they are spent.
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
	notice := Notice{call: call, until: unmet, time: h.Time}
	for p := range s.pages.all() {
		if records, found := cancelAmong(p.records, call); found {
			p.records, p.decided, s.offer = records, false, nil
		}
	}
	for i := range len(s.ended) { // a commit in flight may still be judged by these
		e := s.ended[i]
		records, _ := cancelAmong([]record{e.record}, call)
		for _, r := range records {
			if r.first == e.first {
				s.ended[i].record = r
			} else {
				s.ended = append(s.ended, ended{r, e.until, e.time, e.retired})
			}
		}
	}
	s.forgetNotices()
	s.notices = append(s.notices, notice)
}

// cancelAmong returns sorted records as they would be had a call never been
// delivered, and whether it was among them. It leaves its argument as it is.
func cancelAmong(records []record, call event.CallID) (result []record, found bool) {
	result = make([]record, 0, len(records))
	for _, r := range records {
		if r.undo != nil {
			replaced, within := cancelAmong(r.undo.replaced, call)
			switch {
			case r.undo.call == call, r.undo.call == anyCall:
				result = append(result, replaced...)
				r.fetched, r.undo, found = false, nil, true
			case within:
				r.undo, found = &undo{r.undo.call, replaced}, true
			}
		}
		result = append(result, r)
	}
	if found {
		slices.SortStableFunc(result, func(a, b record) int {
			return cmp.Or(a.Compare(b.Subject), cmp.Compare(a.first, b.first))
		})
	}
	return result, found
}

func (s *State) forgetNotices() {
	n := max(0, len(s.notices)-maxNotices)
	for n < len(s.notices) && s.active.Time-s.notices[n].time > timing.KeepNotices {
		n++
	}
	s.notices = slices.Delete(s.notices, 0, n)
}

// cancellable returns a new record, ready to be cancelled if it is a call's, or cancelled already.
func (s *State) cancellable(r record, call event.Call) record {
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
		r.undo, s.calls = &undo{call: call.ID}, true
	}
	return r
}

// keepReplaced has a fetch that can be cancelled keep the records that it is about to replace.
func (r *record) keepReplaced(records []record) {
	if r.undo == nil {
		return
	}
	replaced := slices.Clip(r.undo.replaced) // a page may replace more than once
	for _, old := range records {
		if replaced, _ := r.against(&old); !replaced {
			continue
		}
		if old.undo != nil {
			old.undo = &undo{old.undo.call, summary(old.undo.replaced)}
		}
		replaced = append(replaced, old)
	}
	r.undo = &undo{r.undo.call, replaced}
}

// disowned returns an undo that gives back no right to write from up to a position.
func (u *undo) disowned(upTo readgate.Position) *undo {
	if u == nil || len(u.replaced) == 0 {
		return u
	}
	replaced := slices.Clone(u.replaced)
	for i := range replaced { // what these replaced is a summary, which has no such right
		replaced[i].disown(upTo)
	}
	return &undo{u.call, replaced}
}

// summary returns at most one record, which is stale whenever any of some
// replaced records is, or any that they replaced. It permits no write.
func summary(replaced []record) []record {
	if len(replaced) == 0 {
		return nil
	}
	sum := record{Subject: replaced[0].Subject, version: replaced[0].version, first: replaced[0].first, reach: replaced[0].reach, answer: replaced[0].answer}
	var add func([]record)
	add = func(records []record) {
		for _, r := range records {
			if sum.mergeAnswer(&r); r.first < sum.first {
				sum.version, sum.first = r.version, r.first
			}
			sum.widen(&r)
			sum.last, sum.decided = max(sum.last, r.last), max(sum.decided, r.decided)
			if r.undo != nil {
				add(r.undo.replaced)
			}
		}
	}
	add(replaced)
	return []record{sum}
}

// mergeUndos returns the undo of two records that are about to be merged. The result
// rests on the later delivered fetch alone, as if the earlier had been cancelled. That would
// not do for a listing, whose later page need not show what the earlier did.
func mergeUndos(a, b *record) *undo {
	switch {
	case b.undo == nil || b.requestID != 0:
		return a.undo
	case a.undo == nil:
		return b.undo
	}
	both := &undo{b.undo.call, summary(slices.Concat(a.undo.replaced, b.undo.replaced))}
	if a.Listing {
		both.call = anyCall
	}
	return both
}

// cancelFields codes the notices and the records' undos. They come last in a
// session's disk format, and are left out if there are none.
func (s *State) cancelFields(c *wire.Codec) {
	present := len(s.notices) > 0 || s.countReplaced() > 0
	if c.Reading() {
		s.notices = nil
	}
	if c.Added(1, present) {
		wire.Slice(c, &s.notices)
		for p := range s.pages.all() {
			undoFields(c, p.records)
		}
		if c.Reading() {
			s.calls = true
		}
	}
}

func undoFields(c *wire.Codec, records []record) {
	for i := range records {
		wire.Optional(c, &records[i].undo)
	}
}

func (u *undo) Fields(c *wire.Codec) {
	u.call.Fields(c)
	wire.Slice(c, &u.replaced)
	undoFields(c, u.replaced)
}

// Fields implements wire.Message.
func (n *Notice) Fields(c *wire.Codec) {
	n.call.Fields(c)
	wire.Int(c, &n.until)
	wire.Int(c, &n.time)
}

func (s *State) countReplaced() (n int) {
	if s.calls {
		for p := range s.pages.all() {
			n += countReplaced(p.records)
		}
	}
	return n
}

// countReplaced returns the number of undos among some records, and of the records that those keep.
func countReplaced(records []record) (n int) {
	for i := range records {
		if u := records[i].undo; u != nil {
			n += 1 + len(u.replaced) + countReplaced(u.replaced)
		}
	}
	return n
}
