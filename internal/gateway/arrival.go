package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/sequencer"
)

// arrivalSlack is how long a commit may take to reach its first round and still
// have that round's barrier stand for its arrival.
const arrivalSlack = 200 * time.Microsecond

// An arrival finds where the order stood when a commit arrived.
//
// Mostly the commit's first round tells. But one that first waits for another
// node or a disk can be overtaken by its own session, and would be judged by
// reads that its plan does not rest on. It takes a barrier meanwhile.
type arrival struct {
	timer  *time.Timer
	cancel context.CancelFunc

	done    chan struct{} // closed once the fields below are final
	taken   bool
	barrier readgate.Position
}

func watchArrival(client *consensus.Client) *arrival {
	ctx, cancel := context.WithCancel(context.Background()) // a request's own may be reused once it is over
	a := &arrival{cancel: cancel, done: make(chan struct{})}
	a.timer = time.AfterFunc(arrivalSlack, func() {
		answer, err := client.Submit(ctx, &sequencer.Op{}, nil)
		a.taken, a.barrier = err == nil, answer.Barrier
		close(a.done)
	})
	return a
}

// submitting says that the commit is about to start a round.
func (a *arrival) submitting() {
	if a.timer.Stop() {
		close(a.done)
	}
}

func (a *arrival) close() {
	a.timer.Stop()
	a.cancel()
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
	select {
	case <-a.done:
	case <-ctx.Done():
	}
}
