package consensus

import (
	"context"
	"slices"
	"sync/atomic"

	"readgate"
	"readgate/internal/consensus/protocol"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

const (
	// maxDirectAnswers is how many verdicts are cheaper to write than to hand to other goroutines.
	maxDirectAnswers = 6
	// maxBatchesUnanswered is how far the answerer may fall behind before the leader waits for it.
	maxBatchesUnanswered = 64
)

// An answer is the verdicts for one parcel.
type answer struct {
	to     string
	stored bool
	protocol.Returned
	dated []readgate.Position // for each; see protocol.Submission
}

// answerTo returns an answer with no verdicts yet.
func answerTo(p *parcel) answer {
	return answer{to: p.from, stored: p.stored, Returned: protocol.Returned{Group: p.Bundle.Group, Number: p.Bundle.Number}}
}

// An answerer sends the verdicts of committed batches, in order. A few are sent at once.
// Many are encoded on its own goroutine, so that the leader can order the next batch meanwhile.
type answerer struct {
	rpc     *rpc.Endpoint
	batches chan []answer
	pending atomic.Int32 // batches that have been handed over, and not yet sent
	stopped <-chan struct{}
}

// answer sends a batch's verdicts, or hands them to the answerer's goroutine. The caller has the baton.
func (a *answerer) answer(answers []answer) {
	if len(answers) <= maxDirectAnswers && a.pending.Load() == 0 {
		a.send(answers)
		return
	}
	a.pending.Add(1)
	select {
	case a.batches <- answers:
	case <-a.stopped:
	}
}

func (a *answerer) run(ctx context.Context) {
	for {
		select {
		case answers := <-a.batches:
			a.send(answers)
			a.pending.Add(-1)
		case <-ctx.Done():
			return
		}
	}
}

func (a *answerer) send(answers []answer) {
	for i := range answers {
		if next, haste := &answers[i], hasteOfAnswer(answers, i); next.stored {
			a.rpc.NotifyWith(haste, next.to, rpc.Returned, &next.Returned)
		} else {
			a.rpc.NotifyWith(haste, next.to, rpc.Verdicts, &next.Verdicts[0])
		}
	}
}

// hasteOfAnswer gives each node one write for a batch. Many are left to the links' goroutines, on other cores.
func hasteOfAnswer(answers []answer, i int) transport.Haste {
	switch {
	case len(answers) > maxDirectAnswers:
		return transport.Gathered
	case slices.ContainsFunc(answers[i+1:], func(later answer) bool { return later.to == answers[i].to }):
		return transport.Soon
	default:
		return transport.Now
	}
}
