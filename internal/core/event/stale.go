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
	var names, writers SortedTexts
	column(func(this, _ *readgate.Stale) { names.string(c, &this.Name) })
	column(func(this, _ *readgate.Stale) { writers.string(c, &this.By) })
	column(func(this, before *readgate.Stale) { NumberAfter(c, &this.Version, before.Version) })
	column(func(this, before *readgate.Stale) { NumberAfter(c, &this.Current, before.Current) })
	column(func(this, _ *readgate.Stale) { SubjectKind(c, &this.Subject); c.Bool(&this.Carried) })
}

// SortedTexts codes each text of a list as the length of the start that it shares with the one before, and then the rest.
type SortedTexts struct{ last []byte }

// Next codes a text, and returns it in memory that is good until the next call.
func (l *SortedTexts) Next(c *wire.Codec, text string) []byte {
	shared := 0
	for shared < min(len(text), len(l.last)) && text[shared] == l.last[shared] {
		shared++
	}
	if wire.Int(c, &shared); !c.Reading() {
		c.String(new(text[shared:]))
		l.last = append(l.last[:shared], text[shared:]...)
		return l.last
	}
	var rest []byte
	if c.Bytes(&rest); shared < 0 || shared > len(l.last) {
		c.Fail()
		return nil
	}
	l.last = append(l.last[:shared], rest...)
	return l.last
}

func (l *SortedTexts) string(c *wire.Codec, text *string) {
	if next := l.Next(c, *text); c.Reading() {
		*text = string(next)
	}
}

// NumberAfter codes the bits in which a number differs from the one before.
func NumberAfter[T readgate.Position | RequestID](c *wire.Codec, n *T, before T) {
	changed := *n ^ before
	wire.Int(c, &changed)
	if c.Reading() {
		*n = changed ^ before
	}
}
