package former

import (
	"readgate"
	"readgate/internal/net/wire"
)

// A change may wait in a node, or in the network, for longer than the token that allowed it lasts.
// Only the sequencer knows what comes before the change in the order, so it has the last word on the token.

// revokedSize is how many revocations the sequencer is sure to remember.
const revokedSize = 1 << 12

// A Right claims that a token, its Subject, was in force at a position. With an AsOf of 0 it claims nothing.
type Right struct {
	Check
	// ExpiresMillis, unless it is 0, is when the token ends, as a Unix time.
	ExpiresMillis int64
}

// Fields implements wire.Message.
func (r *Right) Fields(c *wire.Codec) {
	if wire.Int(c, &r.AsOf); r.AsOf != 0 {
		c.Array(r.Subject[:])
		wire.Int(c, &r.ExpiresMillis)
	}
}

// Allows judges the right of a change that is to come next in the order. Its status is Placed, Lapsed or
// Doubted. For the last, its Version is the position as of which the token must be found to be in force.
func (s *Sequencer) Allows(r Right, wallMillis int64) Result {
	switch {
	case r.AsOf == 0:
	case r.ExpiresMillis != 0 && wallMillis >= r.ExpiresMillis:
		return Result{Status: Lapsed}
	case !s.revoked.proves(r.Check):
		revoked, _ := s.revoked.last(r.Subject)
		return Result{Status: Doubted, Version: max(revoked, s.revoked.horizon)}
	}
	return Result{}
}

// A Token is the Subject of a Right.
type Token readgate.ID

// Fields implements wire.Message.
func (t *Token) Fields(c *wire.Codec) { c.Array(t[:]) }
