package gateway

import (
	"readgate/internal/consensus/submit"
	"readgate/internal/core/register"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// A room is the memory of a commit, which later commits use again.
type room struct {
	view replica.ViewRoom
	// scratch is where a request is encoded for its digest.
	scratch wire.Codec
	// alone has the operation of a commit that is parked outside a round.
	alone submit.Ops
	// claim is the commit's latest on the register.
	claim register.Claim
}

// spare returns empty memory to append to.
func (r *room) spare() []byte { return r.scratch.Buffer()[:0] }

func (r *room) reset() {
	const maxScratchBytes = 32 << 10
	if r.view.Reset(); cap(r.scratch.Buffer()) > maxScratchBytes {
		r.scratch = wire.Codec{}
	}
}
