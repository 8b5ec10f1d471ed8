package rollcall

import (
	"readgate/internal/core/arrival"
	"readgate/internal/net/wire"
)

// Before version 10 there is no register, so every commit asks all nodes. One of release 9 does so by itself when it gets no tally.
// But in a large cluster it first insists on an answer to its canvass, so it is given one that vouches for nobody.

// A motion is what release 9 sends with a canvass.
type motion struct{}

func (*motion) Fields(c *wire.Codec) {
	var upTo, age uint64
	var flags []arrival.Flag
	wire.Int(c, &upTo)
	wire.Int(c, &age)
	wire.Ints(c, &flags)
}

// An emptyTally is of no map. Each of its nine fields is zero.
type emptyTally [9]byte

func (t *emptyTally) Fields(c *wire.Codec) { c.Array(t[:]) }

func declineCanvass(_ *motion, answer func(wire.Message, error)) { answer(new(emptyTally), nil) }
