package wire

import (
	"bytes"
	"testing"
)

// grown is a message that was stored with only its first field.
type grown struct{ first, second, third int }

func (g *grown) Fields(c *Codec) {
	Int(c, &g.first)
	if c.Added(1, g.second != 0) {
		Int(c, &g.second)
	}
	if c.Added(2, g.third != 0) {
		Int(c, &g.third)
	}
}

type twoGrown [2]grown

func (p *twoGrown) Fields(c *Codec) {
	c.Nested(&p[0])
	c.Nested(&p[1])
}

func TestAddedFieldsMayEachBeAbsent(t *testing.T) {
	for want, encoded := range map[grown][]byte{
		{7, 0, 0}: {7}, {7, 8, 0}: {7, 1, 8}, {7, 0, 9}: {7, 2, 9}, {7, 8, 9}: {7, 1, 8, 2, 9},
	} {
		var got grown
		if err := Unmarshal(encoded, &got); err != nil || got != want || !bytes.Equal(Marshal(&want), encoded) {
			t.Errorf("%v was read as %v, and written as %v: %v", encoded, got, Marshal(&want), err)
		}
		var pair twoGrown
		if err := Unmarshal(Marshal(&twoGrown{want, {1, 2, 3}}), &pair); err != nil || pair != (twoGrown{want, {1, 2, 3}}) {
			t.Errorf("nested, %v came back as %v: %v", want, pair[0], err)
		}
	}
}

func TestAnUnknownOrShortAdditionIsRefused(t *testing.T) {
	for _, encoded := range [][]byte{{7, 3, 1}, {7, 1}, {7, 2, 9, 1, 8}} {
		if Unmarshal(encoded, new(grown)) == nil {
			t.Errorf("%v was accepted", encoded)
		}
	}
}
