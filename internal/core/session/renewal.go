package session

// A commit that was planned on a stale read passes if it is taken to have come after the fetch that replaced
// that read. So the session remembers such a fetch until its next accepted commit, and gateways look harder meanwhile.

import (
	"cmp"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// renewal returns the one that was written last, unless the session has had an accepted commit or a reset since.
func (s *State) renewal() event.Renewal {
	if s.outdates(&s.renewed) {
		return event.Renewal{}
	}
	return s.renewed
}

func (s *State) outdates(r *event.Renewal) bool { return r.Position <= max(s.accepted, s.reset) }

func (s *State) renew(receipt *event.Receipt) {
	r := &receipt.Renewal
	if old := s.renewal(); !s.outdates(r) && cmp.Or(cmp.Compare(r.Term, old.Term), cmp.Compare(r.Written, old.Written)) >= 0 {
		s.renewed = *r
		s.renewed.Server = receipt.Server
	}
}

func (s *State) renewalFields(c *wire.Codec) {
	r := s.renewal()
	if r.Added(c, 19); c.Reading() {
		s.renewed = r
	}
}
