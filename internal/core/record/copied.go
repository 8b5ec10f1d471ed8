package record

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// The reads with which a fork begins a session are its first pack. They are in the partition's log already, so
// the record takes them from the fork's event, as a baseline that belongs to no commit.
//
//	copied set  a 0, copiedMark, and the event.PlainCopies

// copiedMark stands where a whole set has the flags of its first read.
const copiedMark = 124

// CopiedSet returns the body of the entry of KindReadSet for an encoded event.Decision, or nil if that gets none.
func CopiedSet(decision []byte) []byte {
	var effect event.Effect
	c := wire.Reader(decision)
	if wire.Int(&c, &effect); effect != event.Copied {
		return nil
	}
	var d event.Decision
	if wire.Unmarshal(decision, &d) != nil || d.Handoff == nil || !d.Handoff.IsBaseline {
		return nil
	}
	return append([]byte{0, copiedMark}, d.Handoff.Plain...)
}

// readPack fills in the set from a baseline that has a pack.
func (s *ReadSet) readPack(baseline []byte) error {
	if len(baseline) < 2 || baseline[0] != 0 || baseline[1] != copiedMark {
		first, _ := PackedSetIn(baseline)
		return s.read(first.Pack)
	}
	ok := event.PlainCopies(baseline[2:]).Each(func(r *event.PlainCopy) {
		s.Reads = append(s.Reads, Read{Read: readgate.Read{Subject: readgate.Subject{Name: string(r.Name)}, Version: r.Version}})
	})
	if !ok {
		return wire.ErrMalformed
	}
	return nil
}
