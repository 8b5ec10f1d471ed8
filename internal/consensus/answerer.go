package consensus

import (
	"context"
	"slices"
	"sync/atomic"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

const (
	// maxDirectAnswers is how many verdicts are cheaper to write than to hand to other goroutines.
	maxDirectAnswers = 16
	// maxBatchesUnanswered is how far the answerer may fall behind before the leader waits for it.
	maxBatchesUnanswered = 64
)

// An answerer sends the verdicts of committed batches, in order. A few are sent at once.
// Many are encoded on its own goroutine, so that the leader can order the next batch meanwhile.
type answerer struct {
	rpc     *rpc.Endpoint
	batches chan []*parcel
	pending atomic.Int32 // batches that have been handed over, and not yet sent
	stopped <-chan struct{}
}

// answer sends a batch's verdicts, or hands them to the answerer's goroutine. The caller has the baton.
func (a *answerer) answer(parcels []*parcel) {
	if len(parcels) <= maxDirectAnswers && a.pending.Load() == 0 {
		a.send(parcels)
		return
	}
	a.pending.Add(1)
	select {
	case a.batches <- parcels:
	case <-a.stopped:
	}
}

func (a *answerer) run(ctx context.Context) {
	for {
		select {
		case parcels := <-a.batches:
			a.send(parcels)
			a.pending.Add(-1)
		case <-ctx.Done():
			return
		}
	}
}

func (a *answerer) send(parcels []*parcel) {
	for i, p := range parcels {
		if haste := hasteOfAnswer(parcels, i); p.stored {
			a.rpc.NotifyWith(haste, p.from, rpc.Returned, &p.answer)
		} else {
			a.rpc.NotifyWith(haste, p.from, rpc.Verdicts, &p.answer.Verdicts[0])
		}
		p.release()
	}
}

// hasteOfAnswer gives each node one write for a batch. Many are left to the links' goroutines, on other cores.
func hasteOfAnswer(parcels []*parcel, i int) transport.Haste {
	switch {
	case len(parcels) > maxDirectAnswers:
		return transport.Gathered
	case slices.ContainsFunc(parcels[i+1:], func(later *parcel) bool { return later.from == parcels[i].from }):
		return transport.Soon
	default:
		return transport.Now
	}
}
