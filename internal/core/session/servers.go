package session

// From version 9 on, a fetch names the node that served it, and so does whatever rests on that fetch. A commit then knows whose word to wait for.

import (
	"slices"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Served returns the read as a fetch that a request rests on.
func (c *Counted) Served() event.Served { return event.Served{At: c.AsOf, By: c.Server} }

// serversFields codes the servers of all records, and of the renewal. They are left out if none is named.
func (s *State) serversFields(c *wire.Codec) {
	renewal := s.renewal().Server
	present := renewal != event.UnnamedServer
	s.eachStored(func(r *record) { present = present || r.server != event.UnnamedServer })
	if c.Added(28, present) {
		if wire.Int(c, &renewal); c.Reading() {
			s.renewed.Server = renewal
		}
		s.eachStored(func(r *record) { wire.Int(c, &r.server) })
	}
}

// ServersFields codes the servers of the reads, the grounds and the renewal, as an added group with some number. It must follow all those.
func (v *View) ServersFields(c *wire.Codec, number uint8) {
	present := c.Added(number, v.Renewed.Server != event.UnnamedServer ||
		slices.ContainsFunc(v.Reads, func(r Counted) bool { return r.Server != event.UnnamedServer }) ||
		slices.ContainsFunc(v.Grounds, func(g Ground) bool { return g.By != event.UnnamedServer }))
	code := func(server *event.Server) {
		if present {
			wire.Int(c, server)
		} else if c.Reading() {
			*server = event.UnnamedServer
		}
	}
	code(&v.Renewed.Server)
	for i := range v.Reads {
		code(&v.Reads[i].Server)
	}
	for i := range v.Grounds {
		code(&v.Grounds[i].By)
	}
}
