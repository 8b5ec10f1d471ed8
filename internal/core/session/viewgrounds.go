package session

import (
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Ground is what a view shows of one; see grounds.go. With it a gateway can ask the fetch's node what became of the answer.
type Ground struct {
	Shard string // of the read that rests on it
	event.Served
}

// Fields implements wire.Message. It leaves the server to View.ServersFields.
func (g *Ground) Fields(c *wire.Codec) {
	c.String(&g.Shard)
	wire.Int(c, &g.At)
}

// showGrounds adds a record's grounds to a view. Where several have become one, only the first and the last are known.
func (s *State) showGrounds(v *View, r *record) {
	if r.extra == 0 || !r.fetched {
		return
	}
	for _, g := range s.grounds(r) {
		shard := s.subject(r).Name
		if v.Grounds = append(v.Grounds, Ground{shard, event.Served{At: g.first, By: g.server}}); g.last != g.first {
			v.Grounds = append(v.Grounds, Ground{shard, event.Served{At: g.last, By: g.server}})
		}
	}
}
