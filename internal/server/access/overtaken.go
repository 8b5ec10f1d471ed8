package access

import (
	"context"
	"math"

	"readgate"
)

// A trust that lands late could undo a later revocation, or take the place of a later trust. The table's version cannot
// show that, since launchers write it all the time. So the table says when a trust was last given or ended, or an epoch retired.

// thisVersion stands for the version that a write will get. The next write puts that in its place.
const thisVersion readgate.Position = math.MaxInt64

type overtakenKey struct{}

// UnlessOvertaken returns a context whose trust is refused if check refuses that position, in the very table that the trust would change.
// check may be called from any goroutine.
func UnlessOvertaken(ctx context.Context, check func(ordered readgate.Position) error) context.Context {
	return context.WithValue(ctx, overtakenKey{}, check)
}

// checkNotOvertaken goes by the table that the draft began with. A change that has a check can be called off, and so has a draft to itself.
func (d *draft) checkNotOvertaken(ctx context.Context) error {
	if check, ok := ctx.Value(overtakenKey{}).(func(readgate.Position) error); ok {
		return check(d.Ordered)
	}
	return nil
}
