package delta

import (
	"errors"

	"readgate"
	"readgate/internal/net/wire"
)

// ErrMismatch is the error for a delta that is malformed, or was made from another base.
var ErrMismatch = errors.New("delta: malformed, or made from another base")

// Apply fills target with what a chain of deltas, oldest first, makes of base. It fails unless that has the target's size.
//
// The versions in between exist only as lists of pieces of the inputs.
func Apply(target, base []byte, deltas ...[]byte) error {
	if len(base) > readgate.MaxShardBytes {
		return ErrMismatch
	}
	var lists [2][64][]byte
	body, next := append(lists[0][:0], base), lists[1][:0]
	var h header
	for _, d := range deltas {
		c := wire.Reader(d)
		h.Fields(&c)
		next = patch(next[:0], body, &c)
		if c.Finish() != nil || h.targetBytes > readgate.MaxShardBytes || length(next) != int(h.targetBytes) {
			return ErrMismatch
		}
		body, next = next, body
	}
	if length(body) != len(target) {
		return ErrMismatch
	}
	rest := target
	for _, piece := range body {
		rest = rest[copy(rest, piece):]
	}
	if len(deltas) > 0 && ChecksumOf(target) != h.checksum {
		return ErrMismatch
	}
	return nil
}

// patch appends to out the pieces of body as edited by c. It uses body up, and
// fails c if an edit reaches past its end.
func patch(out, body [][]byte, c *wire.Codec) [][]byte {
	for len(c.Buffer()) > 0 {
		var e edit
		e.Fields(c)
		keep, drop := uint64(e.keepBytes), uint64(e.dropBytes)
		for keep+drop > 0 {
			if len(body) == 0 {
				c.Fail()
				return out
			}
			piece := body[0]
			kept := min(keep, uint64(len(piece)))
			dropped := min(drop, uint64(len(piece))-kept)
			keep, drop = keep-kept, drop-dropped
			if kept > 0 {
				out = append(out, piece[:kept])
			}
			if body[0] = piece[kept+dropped:]; len(body[0]) == 0 {
				body = body[1:]
			}
		}
		if len(e.insert) > 0 {
			out = append(out, e.insert)
		}
	}
	return append(out, body...)
}

func length(pieces [][]byte) (n int) {
	for _, p := range pieces {
		n += len(p)
	}
	return n
}
