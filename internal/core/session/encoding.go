package session

import (
	"unsafe"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Fields implements wire.Message. It is the session's disk format.
func (s *State) Fields(c *wire.Codec) {
	s.active.Fields(c)
	c.Bool(&s.pruned)
	wire.Int(c, &s.reset)
	wire.Int(c, &s.accepted)
	wire.Slice(c, &s.records)
	s.cancelFields(c)
	if c.Reading() {
		s.subjects, s.floor = countSubjects(s.records), s.active.Position
	}
}

// ActiveOf returns what Active would of an encoded state, without decoding the rest.
func ActiveOf(encoded []byte) (active cluster.Stamp) {
	c := wire.Reader(encoded)
	active.Fields(&c)
	return active
}

func (r *record) Fields(c *wire.Codec) {
	event.Subject(c, &r.Subject)
	wire.Int(c, &r.version)
	wire.Int(c, &r.first)
	wire.Int(c, &r.last)
	wire.Int(c, &r.decided)
	c.Bool(&r.fetched)
	r.ticket.Fields(c)
	wire.Int(c, &r.began)
}

// MemoryBytes estimates the memory that the state takes.
func (s *State) MemoryBytes() int {
	const typicalNameBytes = 48
	return int(unsafe.Sizeof(*s)) +
		cap(s.records)*int(unsafe.Sizeof(record{})) + cap(s.ended)*int(unsafe.Sizeof(ended{})) +
		countReplaced(s.records)*int(unsafe.Sizeof(record{})) + cap(s.notices)*int(unsafe.Sizeof(Notice{})) +
		(len(s.records)+len(s.ended))*typicalNameBytes
}
