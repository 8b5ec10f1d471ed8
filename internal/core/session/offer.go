package session

// A rejection can show what has changed, which spares the agent a fetch. But a client may ignore that and send its old plan
// again, so delivering the answer does not prove that the next commit was planned with it. The answer is therefore only an offer:
//
//   - Each subject that it shows is a read like a HEAD, made after the rejection. It replaces and permits nothing.
//   - A commit that echoes the offer's ID is judged as if those reads were fetches. Its decision makes them so.
//
// A diff shows only part of a shard, and rests on the earlier fetch. So whatever casts doubt on a
// fetch, such as a cancellation, withdraws the offer. The offer also ends when a reset or an accept
// retires the session's reads. A session has one offer at most.

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// An offer is never changed, since copies of a state share it.
type offer struct {
	event.Offer
	at readgate.Position
	// until is the decision that closed it, or 0. A closed offer serves only commits in flight, and is not stored.
	until readgate.Position
}

// An Echo is what becomes of a read if the session's offer is echoed.
type Echo uint8

// The effects of an echo.
const (
	unaffected Echo = iota
	confirmed       // it is a fetch
	replaced        // it stops counting
)

// Show records an offer.
func (s *State) Show(h *event.Header, at readgate.Position, o *event.Offer) {
	s.advance(h, at)
	s.changed = at
	for _, shown := range o.Shown {
		//sim:plant unrecorded-diff skip
		s.glimpse(at, at, shown, false)
	}
	s.offer = &offer{Offer: event.Offer{ID: o.ID, Rejection: o.Rejection, Shown: slices.Clone(o.Shown)}, at: at}
	s.enforceLimit(h.MaxReads)
}

// echoOf returns what echoing an offer, which may be nil, does to a record.
func (a *annex) echoOf(o *offer, r *record) Echo {
	if o == nil {
		return unaffected
	}
	// A search or a page of changes may have found other shards current at that same position.
	if r.first == o.at && slices.ContainsFunc(o.Shown, func(shown event.Fact) bool { return shown.Subject == a.subject(r) }) {
		return confirmed
	}
	covers := func(shown event.Fact) bool { return shown.Subject.Covers(a.subject(r)) }
	//sim:plant echo-replaces-unshown insert covers = func(event.Fact) bool { return true }
	if r.decided != 0 && r.decided <= o.Rejection && slices.ContainsFunc(o.Shown, covers) {
		return replaced
	}
	return unaffected
}

// offerFor returns the offer that a commit may echo if it arrived between two positions, or nil.
func (s *State) offerFor(from, to readgate.Position) *offer {
	if o := s.offer; o != nil && o.at <= to && (o.until == 0 || from < o.until) {
		return o
	}
	return nil
}

// Echo changes the view to what a commit that echoes an ID is judged by. Any ID but the view's Offer changes nothing.
func (v *View) Echo(id event.OfferID) {
	//sim:plant unechoed-diff-replaces insert id = v.Offer
	if id == 0 || id != v.Offer {
		return
	}
	for i := range v.Reads {
		//sim:plant echo-forgets-its-base false
		if r := &v.Reads[i]; r.Echo == replaced && r.Fetched && r.AsOf != r.Version { // the offer may show only a diff from it
			v.Grounds = append(slices.Clip(v.Grounds), Ground{r.Name, r.Served()})
		}
	}
	v.Reads = slices.DeleteFunc(slices.Clone(v.Reads), func(r Counted) bool { return r.Echo == replaced })
	for i := range v.Reads {
		r := &v.Reads[i]
		r.Fetched = r.Fetched || r.Echo == confirmed
	}
}

// IsOffered reports whether the read is one that the view's offer shows.
func (c *Counted) IsOffered() bool { return c.Echo == confirmed }

// Offers reports whether the view's offer shows just these subjects, at these versions.
func (v *View) Offers(shown []event.Fact) bool {
	matched := map[readgate.Subject]bool{} // a page of the feed may have given one a second read
	for i := range v.Reads {
		if r := &v.Reads[i]; r.Echo == confirmed {
			if !slices.ContainsFunc(shown, func(f event.Fact) bool { return f.Subject == r.Subject && f.Version == r.Version }) {
				return false
			}
			matched[r.Subject] = true
		}
	}
	return len(matched) == len(shown)
}

// redeem applies the echo of a commit that is decided at a position.
func (s *State) redeem(at readgate.Position, d *event.Decision) {
	o := s.offerFor(at, at)
	if o == nil || o.ID != d.Echoed {
		return
	}
	//sim:probe receipt echoed
	isReplaced := func(r *record) bool { return s.echoOf(o, r) == replaced }
	for _, shown := range o.Shown {
		grounds := s.groundsAmong(d, shown.Subject, buildsOn, isReplaced)
		s.edit(shown.Subject, func(records []record) []record {
			for i := range records {
				if r := &records[i]; s.echoOf(o, r) == confirmed {
					r.fetched, r.late = true, at
					s.addGrounds(r, grounds)
				}
			}
			return s.end(records, forGood(at), isReplaced)
		})
		s.endParts(shown.Subject, forGood(at), isReplaced)
	}
	s.changed = at
	s.closeOffer(at)
}

// closeOffer keeps the offer from commits that arrive after a position.
func (s *State) closeOffer(at readgate.Position) {
	if o := s.offer; o != nil && o.until == 0 {
		s.offer = &offer{o.Offer, o.at, at}
	}
}

// withdrawOfferOf withdraws the offer if it shows a subject.
func (s *State) withdrawOfferOf(subject readgate.Subject) {
	if s.offer != nil && slices.ContainsFunc(s.offer.Shown, func(shown event.Fact) bool { return shown.Subject == subject }) {
		s.offer = nil
	}
}

// offerFields codes an open offer.
func (s *State) offerFields(c *wire.Codec) {
	if c.Reading() {
		s.offer = nil
	}
	if c.Added(14, s.offer != nil && s.offer.until == 0) {
		wire.Optional(c, &s.offer)
	}
}

func (o *offer) Fields(c *wire.Codec) {
	o.Offer.Fields(c)
	wire.Int(c, &o.at)
}
