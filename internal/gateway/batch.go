package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/replica"
)

// A Batch takes many reads through the steps of Read together, so that one
// goroutine can serve them all. No step waits on behalf of a single read.
type Batch struct {
	g          *Gateway
	ops        consensus.Ops
	scratch    readOp
	readings   []*Reading
	prefetches []*prefetch
}

// NewBatch returns an empty batch, for one goroutine at a time.
func (g *Gateway) NewBatch() *Batch { return &Batch{g: g} }

// Add begins a read in r. It reports false, and does nothing, if the read would
// first have to wait for something: Read will then do that.
func (b *Batch) Add(r *Reading, request ReadRequest) bool {
	g := b.g
	if !g.isOpen() || g.Turns.MayHold(request.Shard) {
		return false
	}
	shard := readgate.ShardID(request.Shard)
	guess, doc, ok := g.guessHere(shard, g.Sequencer.Horizon())
	prefetch := b.prefetch(shard, doc)
	if !ok && prefetch == nil {
		return false
	}
	if !ok {
		guess = replica.Head{} // which is true, and does if the sequencer's window has the shard
	}
	r.call = g.call(request.Call)
	g.begin(r, request.Session, readgate.Subject{Name: request.Shard}, !request.Glance)
	r.shard, r.doc, r.prefetch = shard, doc, prefetch
	b.ops.Add(b.scratch.of(r, &guess))
	b.readings = append(b.readings, r)
	return true
}

// buildPatience is how long a batch spends on building versions, which may take a disk.
const buildPatience = time.Millisecond

// Record puts the reads in the log, and empties the batch. Each must then be finished.
func (b *Batch) Record(ctx context.Context) {
	for _, p := range b.prefetches {
		go p.run(b.g.bodies)
	}
	err := b.g.Sequencer.SubmitAll(ctx, &b.ops)
	began := time.Now()
	for i, r := range b.readings {
		if r.note(b.ops.Answer(i), err); r.placed() && !r.AtHand() && time.Since(began) < buildPatience {
			r.doc = b.g.bodies.versionHere(r.shard, r.result.Version)
		}
	}
	clear(b.readings)
	clear(b.prefetches)
	b.readings, b.prefetches = b.readings[:0], b.prefetches[:0]
	b.ops.Reset()
}
