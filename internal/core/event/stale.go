package event

import (
	"bytes"
	"compress/flate"
	"io"

	"readgate"
	"readgate/internal/net/wire"
)

// A rejection names every stale read, and its key's outcome is kept for an hour. An agent that
// retries blindly would fill the log and the disks with such lists, so a long one is packed.

const (
	// maxPlainStale is the longest list that is not worth packing.
	maxPlainStale = 64
	// maxUnpackedBytes is far above what the reads of one session can come to.
	maxUnpackedBytes = 256 << 20
)

// packedStale codes a list of stale reads column by column, and compressed. Each name
// and version is given by how it differs from the one before, since neighbours are alike.
type packedStale []readgate.Stale

// Fields implements wire.Message.
func (p *packedStale) Fields(c *wire.Codec) {
	var packed []byte
	if !c.Reading() {
		var out bytes.Buffer
		w, _ := flate.NewWriter(&out, flate.BestSpeed) // neither the level nor the buffer can fail
		_, _ = w.Write(wire.Marshal((*staleColumns)(p)))
		_ = w.Close()
		packed = out.Bytes()
	}
	c.Bytes(&packed)
	if c.Reading() {
		columns, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxUnpackedBytes))
		if err != nil || wire.Unmarshal(columns, (*staleColumns)(p)) != nil {
			c.Fail()
		}
	}
}

type staleColumns []readgate.Stale

// Fields implements wire.Message.
func (s *staleColumns) Fields(c *wire.Codec) {
	list := wire.Len(c, (*[]readgate.Stale)(s))
	column := func(code func(this, before *readgate.Stale)) {
		before := new(readgate.Stale)
		for i := range list {
			code(&list[i], before)
			before = &list[i]
		}
	}
	column(func(this, before *readgate.Stale) { textAfter(c, &this.Name, before.Name) })
	column(func(this, before *readgate.Stale) { textAfter(c, &this.By, before.By) })
	column(func(this, before *readgate.Stale) { positionAfter(c, &this.Version, before.Version) })
	column(func(this, before *readgate.Stale) { positionAfter(c, &this.Current, before.Current) })
	column(func(this, _ *readgate.Stale) { subjectKind(c, &this.Subject); c.Bool(&this.Carried) })
}

// textAfter codes the length of the start that a text shares with the one before, and then the rest.
func textAfter(c *wire.Codec, text *string, before string) {
	shared := 0
	for shared < min(len(*text), len(before)) && (*text)[shared] == before[shared] {
		shared++
	}
	rest := (*text)[shared:]
	wire.Int(c, &shared)
	c.String(&rest)
	switch {
	case !c.Reading():
	case shared < 0 || shared > len(before):
		c.Fail()
	default:
		*text = before[:shared] + rest
	}
}

// positionAfter codes the bits in which a position differs from the one before.
func positionAfter(c *wire.Codec, at *readgate.Position, before readgate.Position) {
	changed := *at ^ before
	wire.Int(c, &changed)
	if c.Reading() {
		*at = changed ^ before
	}
}
