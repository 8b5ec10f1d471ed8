package session

// A giver's fetch may be undone after a hand-off, and the stale read that it had replaced then counts again. The notice reaches only
// the giver's session. So the hand-off copies that read too, in reserve: it counts for a commit of the receiver only if the giver has
// since had the notice, which the commit's gateway looks up. In all else it is an ordinary copy, and ends as one does.
//
// Whatever cannot tell counts the read. So does a record that has lost the mark by being merged.

import (
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// AddReserves adds to a view of the present, in reserve, the reads that would count again if one of the session's fetches were undone.
func (s *State) AddReserves(v *View, giver readgate.ID) {
	//sim:plant handoff-outruns-cancellation true
	if v.Pruned || len(s.extras) == 0 {
		return
	}
	var reserves []Counted
	after := s.forgottenNotice
	if len(s.notices) > 0 {
		after = s.notices[len(s.notices)-1].time
	}
	add := func(read Counted, call event.CallID, fetch event.Served) {
		read.Reserve = &event.Reserve{Giver: giver, Call: call, Fetch: fetch, After: after}
		reserves = append(reserves, read)
	}
	for p := range s.pages.all() {
		for i := range p.records {
			r := &p.records[i]
			for _, g := range s.grounds(r) {
				if g.undoable && g.renews {
					add(s.staleBehind(r, g), g.notice(), event.Served{At: g.first, By: g.server})
				}
			}
			// Nothing that a fetch has replaced comes back unless that fetch is undone.
			fetch := event.Served{At: r.first, By: r.server}
			s.eachReplaced(p.records[i:i+1], func(old *record) {
				if s.subject(old) != s.subject(r) || !s.agree(r, old) {
					add(Counted{Read: readgate.Read{Subject: s.subject(old), Version: old.version}, AsOf: old.first, Answer: s.answer(old), Fact: s.isFact(old)}, r.call, fetch)
				}
				for _, g := range s.grounds(old) {
					if g.undoable && g.renews {
						add(s.staleBehind(old, g), r.call, fetch)
					}
				}
			})
		}
	}
	v.Reads = merge(slices.Clip(v.Reads), reserves)
}

// staleBehind returns the read that counts again if one of a record's grounds is undone.
func (s *State) staleBehind(r *record, g ground) Counted {
	read := Counted{Read: readgate.Read{Subject: s.subject(r), Version: g.version}, AsOf: g.asOf}
	if r.part {
		read.Answer = Mixed
	}
	return read
}

// notice returns the call whose notice undoes the ground.
func (g ground) notice() event.CallID {
	if g.first != g.last {
		return anyCall
	}
	return g.call
}

// MayHaveUndone reports whether the view, which is the giver's, leaves it open that a reserve's fetch has been undone.
func (v *View) MayHaveUndone(r *event.Reserve) bool {
	return v.Pruned || v.ForgottenNotice > r.After ||
		slices.ContainsFunc(v.Notices, func(n Notice) bool { return n.time > r.After && Undoes(n.call, r) })
}

// Undoes reports whether the giver's notice of a call makes a reserve count.
func Undoes(call event.CallID, r *event.Reserve) bool {
	return call == r.Call || r.Call == anyCall || call == callOfDrop(r.Fetch.At)
}

// Reserves returns the distinct marks of the view's reads.
func (v *View) Reserves() (reserves []event.Reserve) {
	var seen map[event.Reserve]bool
	for i := range v.Reads {
		if r := v.Reads[i].Reserve; r != nil && !seen[*r] {
			if seen == nil {
				seen = map[event.Reserve]bool{}
			}
			seen[*r], reserves = true, append(reserves, *r)
		}
	}
	return reserves
}

// KeepReserves takes out of the view the reads in reserve that do not count.
func (v *View) KeepReserves(counts func(*Counted) bool) {
	v.Reads = slices.DeleteFunc(slices.Clone(v.Reads), func(r Counted) bool { return r.Reserve != nil && !counts(&r) })
}

func sameReserve(a, b *event.Reserve) bool { return a == b || a != nil && b != nil && *a == *b }

func (a *annex) setReserve(r *record, reserve *event.Reserve) {
	if x := a.extra(r); x.reserve != reserve {
		x.reserve = reserve
		a.setExtra(r, x)
	}
}

// forgetNotice notes that a notice is dropped, which a reserve in another session may have depended on.
func (s *State) forgetNotice(at time.Duration) {
	if s.version >= 9 {
		s.forgottenNotice = at
	}
}

// reserveFields codes the records' marks, and the last notice that was forgotten. Each is left out if there is none.
func (s *State) reserveFields(c *wire.Codec) {
	present := false
	if len(s.extras) > 0 {
		s.eachStored(func(r *record) { present = present || s.extra(r).reserve != nil })
	}
	if c.Added(29, present) {
		s.eachStored(func(r *record) {
			reserve := s.extra(r).reserve
			if wire.Optional(c, &reserve); c.Reading() {
				s.setReserve(r, reserve)
			}
		})
	}
	if c.Added(30, s.forgottenNotice != 0) {
		wire.Int(c, &s.forgottenNotice)
	} else if c.Reading() {
		s.forgottenNotice = 0
	}
}

// ReserveFields codes the reads' marks and ForgottenNotice, as an added group with some number.
func (v *View) ReserveFields(c *wire.Codec, number uint8) {
	if c.Added(number, v.ForgottenNotice != 0 || slices.ContainsFunc(v.Reads, func(r Counted) bool { return r.Reserve != nil })) {
		wire.Int(c, &v.ForgottenNotice)
		for i := range v.Reads {
			wire.Optional(c, &v.Reads[i].Reserve)
		}
	} else if c.Reading() {
		v.ForgottenNotice = 0
		for i := range v.Reads {
			v.Reads[i].Reserve = nil
		}
	}
}
