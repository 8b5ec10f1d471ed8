package session

// The read of a declared shard can stay current while its shard moves, which a gateway finds out by comparing texts. The session
// has no texts. It keeps an event.Holding with each such record, which says what to compare.
//
// A merged write leaves a record of the version that it was made from, with the session's changes in its holding. Without
// the holding that record is simply stale. So hand-offs, summaries and stand-ins, which keep only versions, need no case here.

import (
	"slices"
	"unsafe"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// maxEarlier bounds event.Holding.Earlier. The second serves if the first differs from the read only in its layout.
const maxEarlier = 2

func (a *annex) holding(r *record) *event.Holding { return a.extra(r).holding }

func (a *annex) setHolding(r *record, h *event.Holding) {
	x := a.extra(r)
	x.holding = h
	a.setExtra(r, x)
}

func holdingBytes(h *event.Holding) (n int) {
	if h == nil {
		return 0
	}
	for _, t := range h.Earlier {
		n += int(unsafe.Sizeof(t)) + len(t.Edits)
	}
	return n + int(unsafe.Sizeof(*h)) + len(h.Edits) + len(h.Own)
}

// beginHolding gives the new record of one version its holding, if its shard is declared or its other records have one.
func (s *State) beginHolding(r *record, declared bool) {
	if !declared && len(s.extras) == 0 {
		return
	}
	next := event.Holding{Text: event.Text{Version: r.version}}
	var last *event.Holding // of the latest text that the session may have been sent
	var lastAt readgate.Position
	for _, old := range s.recordsOf(s.subject(r)) {
		h := s.holding(&old)
		if h == nil {
			continue
		}
		if declared = true; h.Wrote > next.Wrote {
			next.Wrote, next.Own = h.Wrote, h.Own
		}
		if (old.fetched || old.doubted) && old.last > lastAt {
			last, lastAt = h, old.last
		}
	}
	if last != nil {
		if next.Earlier = last.Earlier; last.Merged || last.Version != r.version || last.Refused != 0 && s.version >= 10 {
			next.Earlier = append([]event.Text{last.Text}, last.Earlier[:min(len(last.Earlier), maxEarlier-1)]...)
		}
		if last.Refused != 0 || last.Version == r.version {
			next.Warnings = last.Warnings
		}
	}
	if declared {
		s.setHolding(r, new(next))
	}
}

// markBare sets event.Holding.Bare for a new record, if that has a holding.
func (a *annex) markBare(r *record, bare bool) {
	if bare && a.holding(r) != nil {
		a.holding(r).Bare = true // no view has it yet
	}
}

// mergeHolding gives r the holding that it needs in order to stand for a later record as well.
func (a *annex) mergeHolding(r, later *record) {
	own, others := a.holding(r), a.holding(later)
	if own == nil && others == nil {
		return
	}
	kept := own
	if own == nil || others != nil && others.Wrote >= own.Wrote {
		kept = others
	}
	next := *kept
	next.Void = own == nil || others == nil || own.Void || others.Void || own.Version != others.Version || own.Edits != others.Edits
	next.Merged = next.Merged || own != nil && own.Merged
	next.Bare = own != nil && others != nil && own.Bare && others.Bare
	a.setHolding(r, &next)
}

// holdWritten gives the record that a write leaves its holding, if it has one. That of a merge becomes a read of its base, answered now.
func (a *annex) holdWritten(r *record, shard string, d *event.Decision) {
	i := slices.IndexFunc(d.Declared, func(w event.Declared) bool { return w.Shard == shard })
	if i < 0 {
		return
	}
	w := &d.Declared[i]
	h := w.Holding
	//sim:plant merged-text-is-the-base insert h.Merged = false
	if h.Wrote = r.last; h.Merged {
		r.version, r.first, r.late, r.server = h.Version, w.AsOf, r.last, w.Server
	} else {
		h.Text = event.Text{Version: r.version}
	}
	a.setHolding(r, &h)
}

// voidHoldings keeps the reads that a rejection names stale until they are replaced, whatever the next commit changes.
// It spares none for being later than the commit's arrival, which may have been dated long before its time.
func (s *State) voidHoldings(d *event.Decision, outcome *event.Outcome) {
	if len(s.extras) == 0 {
		return
	}
	void := func(records []record) {
		for i := range records {
			r := &records[i]
			if h := s.holding(r); h != nil {
				next := *h
				for _, w := range d.Declared {
					if w.Shard == s.subject(r).Name && w.Refused != 0 {
						next.Refused, next.Warnings = w.Refused, w.Warnings
					}
				}
				next.Void = true
				s.setHolding(r, &next)
			}
		}
	}
	for i := range outcome.Stale {
		void(s.recordsOf(outcome.Stale[i].Subject))
	}
	for i := 0; outcome.Verdict == readgate.UnreadTarget && i < len(d.Declared); i++ { // version 9 gives that verdict none
		void(s.recordsOf(readgate.Subject{Name: d.Declared[i].Shard}))
	}
	if outcome.Attached != nil { // its names are not in the log
		for p := range s.pages.all() {
			void(p.records)
		}
	}
}

// holdingsFields codes the holdings of all records. They are left out if there are none.
func (s *State) holdingsFields(c *wire.Codec) {
	present := false
	if len(s.extras) > 0 {
		s.eachStored(func(r *record) { present = present || s.holding(r) != nil })
	}
	if c.Added(60, present) {
		s.eachStored(func(r *record) {
			h := s.holding(r)
			if wire.Optional(c, &h); c.Reading() && h != nil {
				s.setHolding(r, h)
			}
		})
	}
}

// HoldingsFields codes the reads' holdings, as an added group with some number.
func (v *View) HoldingsFields(c *wire.Codec, number uint8) {
	present := c.Added(number, slices.ContainsFunc(v.Reads, func(r Counted) bool { return r.Holding != nil }))
	for i := range v.Reads {
		if c.Reading() {
			v.Reads[i].Holding = nil // another view may share it
		}
		if present {
			wire.Optional(c, &v.Reads[i].Holding)
		}
	}
}

// IsMerged reports whether the read is of the session's own text, which is not that of its version.
func (c *Counted) IsMerged() bool { return c.Holding != nil && c.Holding.Merged }

// SharesName reports whether the read is of the version that the session's own merge made. The session then knows
// two texts by that position: this one, and the one that it sent, which lacks others' changes.
func (c *Counted) SharesName() bool {
	return c.Holding != nil && c.Version == c.Holding.Wrote && c.Holding.SentText() != nil
}
