package session

// A giver's fetch may be undone after a hand-off, and the stale read that it had replaced then counts again. The notice reaches only
// the giver's session. So the hand-off copies that read too, in reserve: it counts for a commit of the receiver only if the giver has
// since had the notice, which the commit's gateway looks up. It ends as an ordinary copy does, but outlasts a
// write that the receiver has made with no fetch, since that commit may not have been judged by it.
//
// One record has all of a subject's reserves, since a parent may join many children. Whatever cannot tell counts the read. So does
// a record that has lost its reserves, because they were too many or it was merged with another.

import (
	"cmp"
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

// maxReserves bounds those of one subject, and so the givers that a commit asks for it.
const maxReserves = 64

// A reserved is one read in reserve.
type reserved struct {
	event.Reserve
	version, asOf readgate.Position
	answer        readgate.Digest
}

// Fields implements wire.Message.
func (r *reserved) Fields(c *wire.Codec) {
	r.Reserve.Fields(c)
	wire.Int(c, &r.version)
	wire.Int(c, &r.asOf)
	c.String((*string)(&r.answer))
}

func (a *annex) isReserve(r *record) bool { return r.extra != 0 && len(a.extra(r).reserves) > 0 }

func (a *annex) countReserves(records []record) (n int) {
	for i := range records {
		if a.isReserve(&records[i]) {
			n++
		}
	}
	return n
}

func (a *annex) setReserves(r *record, reserves []reserved) {
	if x := a.extra(r); len(x.reserves)+len(reserves) > 0 {
		x.reserves = reserves
		a.setExtra(r, x)
	}
}

// mergeReserves gives r those that it needs in order to stand for another record as well.
func (a *annex) mergeReserves(r, other *record) {
	all := slices.Clip(a.extra(r).reserves)
	for _, one := range a.extra(other).reserves {
		if !slices.Contains(all, one) {
			all = append(all, one)
		}
	}
	if !a.isReserve(r) || !a.isReserve(other) || len(all) > maxReserves {
		all = nil
	}
	a.setReserves(r, all)
}

// adoptReserve adds the record of a copy that is in reserve. It takes in those that the subject has.
func (s *State) adoptReserve(r record, c *event.Copy) {
	s.setReserves(&r, []reserved{{*c.Reserve, c.Version, c.AsOf, c.Answer}})
	//sim:plant forgiven-reserve-counts skip
	if s.version >= endingVersion { // it may stand in for a read of any age, but this session has had it only since the hand-off
		r.heldFrom = r.last
	}
	s.edit(c.Subject, func(records []record) []record {
		return slices.DeleteFunc(records, func(old record) bool {
			if !s.isReserve(&old) {
				return false
			}
			s.merge(&r, &old)
			s.widen(&r, &old)
			r.version, r.first = min(r.version, old.version), min(r.first, old.first)
			r.heldFrom = min(r.heldFrom, cmp.Or(old.heldFrom, old.last))
			return true
		})
	})
	s.insert(r)
}

// withReserves returns a fetch that can be undone as if it had replaced some reserves of its subject and its parts. A write that the fetch
// has permitted is about to end those, and so they count after all if the fetch is undone.
func withReserves(s *State, fetch record, match func(*record) bool) record {
	if !fetch.undoable || s.version < endingVersion {
		return fetch
	}
	add := func(r *record) {
		if s.isReserve(r) && match(r) {
			s.setReplaced(&fetch, append(slices.Clip(s.replaced(&fetch)), *r))
		}
	}
	records := s.recordsOf(s.subject(&fetch))
	for i := range records {
		add(&records[i])
	}
	for part := range s.partsOf(s.subject(&fetch)) {
		add(part)
	}
	return fetch
}

// appendReserves adds a read for each of a record's reserves, which is otherwise like the record's own.
func (a *annex) appendReserves(reads []Counted, r *record, read Counted) []Counted {
	all := a.extra(r).reserves
	for i := range all {
		read.Version, read.AsOf, read.Answer, read.Reserve = all[i].version, all[i].asOf, all[i].answer, &all[i].Reserve
		reads = append(reads, read)
	}
	return reads
}

// forgetNotice notes that a notice is dropped, which a reserve in another session may have depended on.
func (s *State) forgetNotice(at time.Duration) {
	if s.version >= 9 {
		s.forgottenNotice = at
	}
}

// reserveFields codes the records' reserves, and the last notice that was forgotten. Each is left out if there is none.
func (s *State) reserveFields(c *wire.Codec) {
	present := false
	if len(s.extras) > 0 {
		s.eachStored(func(r *record) { present = present || s.isReserve(r) })
	}
	if c.Added(29, present) {
		s.eachStored(func(r *record) {
			reserves := s.extra(r).reserves
			if wire.Slice(c, &reserves); c.Reading() {
				s.setReserves(r, reserves)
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
