package gateway

import (
	"context"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/sequencer"
)

// An arrival finds where the order stood when a commit arrived.
//
// Mostly the commit's first round tells. But one that first waits for another
// node or a disk can be overtaken by its own session, and would be judged by
// reads that its plan does not rest on. It takes a barrier meanwhile.
type arrival struct {
	cancel context.CancelFunc
	done   chan struct{} // nil without a barrier; closed once the fields below are final

	taken   bool
	barrier readgate.Position
}

// beforeWaiting asks for the barrier, unless the commit's arrival is taken care of.
func (c *commit) beforeWaiting() {
	a := &c.arrival
	if c.fenced || a.done != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background()) // a request's own may be reused once it is over
	a.cancel, a.done = cancel, make(chan struct{})
	go func(client *consensus.Client) {
		answer, err := client.Submit(ctx, &sequencer.Op{}, nil)
		a.taken, a.barrier = err == nil, answer.Barrier
		close(a.done)
	}(c.Sequencer)
}

func (a *arrival) close() {
	if a.done != nil {
		a.cancel()
	}
}

// earliest returns a position, or the barrier if that has come back and is earlier.
func (a *arrival) earliest(at readgate.Position) readgate.Position {
	select {
	case <-a.done:
		if a.taken {
			return min(at, a.barrier)
		}
	default:
	}
	return at
}

// await waits for any barrier that is on its way.
func (a *arrival) await(ctx context.Context) {
	if a.done == nil {
		return
	}
	select {
	case <-a.done:
	case <-ctx.Done():
	}
}
