package gateway

import (
	"context"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/core/sequencer"
)

// A Round is reads and commits that go to the sequencer together, so that one goroutine can
// serve them all. Each is begun, the round is submitted, and each is then finished.
// The zero value is empty and ready, and a round may be moved by assignment.
type Round struct {
	g       *Gateway // nil while it is empty
	ops     consensus.Ops
	members []member
	scratch readOp

	prefetches []*prefetch
	fetched    chan struct{} // gets a token as each of them ends
}

// A member is a read or a commit that awaits the answer to its operation.
type member interface {
	hear(answer consensus.Answer, err error, now time.Time)
}

func (r *Round) add(g *Gateway, m member, op *sequencer.Op) {
	r.g, r.members = g, append(r.members, m)
	r.ops.Add(op)
}

// buildTimeout is how long a round spends on building versions, which may take a disk.
// Reads that are left over build their own, side by side.
const buildTimeout = time.Millisecond

// Submit has the sequencer order whatever has been added since the last call.
// An urgent round has waited already, and does not wait for the node's next tick.
func (r *Round) Submit(ctx context.Context, urgent bool) {
	if len(r.members) == 0 {
		return
	}
	r.startPrefetches()
	err := r.g.Sequencer.SubmitAll(ctx, &r.ops, urgent)
	now := time.Now()
	for i, m := range r.members {
		m.hear(r.ops.Answer(i), err, now)
		if reading, ok := m.(*Reading); ok && reading.placed() && !reading.atHand() && time.Since(now) < buildTimeout {
			reading.doc = r.g.bodies.versionHere(reading.shard, reading.result.Version)
		}
	}
	clear(r.members)
	r.members = r.members[:0]
	r.ops.Reset()
}

// AwaitFetch returns when one more of the round's calls for content has ended.
// Call it only if one of its reads is Fetching.
func (r *Round) AwaitFetch() { <-r.fetched }

// Reset readies the round for other requests.
func (r *Round) Reset() {
	clear(r.prefetches)
	r.prefetches, r.fetched = r.prefetches[:0], nil
}

// SetTick tells the gateway how often its node would gather a round, and returns how often it should.
func (g *Gateway) SetTick(tick time.Duration) time.Duration { return g.Sequencer.SetTick(tick) }

// Expect says that this tick has several urgent rounds, which should share a message.
func (g *Gateway) Expect(rounds int) { g.Sequencer.Expect(rounds) }
