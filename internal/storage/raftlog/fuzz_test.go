package raftlog

import (
	"testing"

	"readgate/internal/net/wire"
	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(Generation), new(Landmark), new(loadedMeta), new(note),
	)
}

// loadedMeta is a meta as load prepares it.
type loadedMeta struct{ meta }

func (m *loadedMeta) Fields(c *wire.Codec) {
	if c.Reading() {
		m.meta = newMeta()
	}
	m.meta.Fields(c)
}
