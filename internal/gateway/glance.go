package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// maxVersionsBack is how far behind a shard's current version one is looked for that has just been read.
const maxVersionsBack = 256

// A GlanceRequest asks for the version, size and date of many shards on a session's behalf.
type GlanceRequest struct {
	Session string
	Named   Named
	Shards  []string
	Arrived time.Time // as in a ReadRequest
}

type glance struct {
	Reading
	change readgate.Change
}

// Glance records a read of each shard that counts like a HEAD, mostly in one round, and describes the versions recorded.
// It loads no content. The receipts must be settled, unless it fails.
func (g *Gateway) Glance(ctx context.Context, request GlanceRequest) ([]readgate.Change, []Receipt, error) {
	if err := g.open(ctx, request.Session); err != nil {
		return nil, nil, refusal(err)
	}
	if err := charge(ctx, listingWork+len(request.Shards)*admission.EventWork); err != nil {
		return nil, nil, refusal(err)
	}
	all := make([]*glance, len(request.Shards))
	for i, shard := range request.Shards {
		all[i] = &glance{Reading: Reading{shard: readgate.ShardID(shard), named: request.Named}}
		g.begin(&all[i].Reading, request.Session, readgate.Subject{Name: shard}, false)
		//sim:plant listed-object-unread insert all[i].read.RequestID = 0
		all[i].arrived, all[i].alone = orNow(request.Arrived), true
	}
	err := g.recordGlances(ctx, all)
	changes, receipts := make([]readgate.Change, len(all)), make([]Receipt, len(all))
	for i, r := range all {
		if r.Release(); err != nil {
			g.retract(r.Receipt, event.KindWithdrawn)
		}
		changes[i], receipts[i] = r.change, r.Receipt
	}
	return changes, receipts, refusal(err)
}

func (g *Gateway) recordGlances(ctx context.Context, all []*glance) error {
	asOf := max(g.Sequencer.Horizon(), g.Directory.Stamp().Position)
	if err := forEach(all, func(r *glance) error { return r.lookUp(ctx, asOf) }); err != nil {
		return err
	}
	var round Round
	for _, r := range all {
		round.addRead(&r.Reading, r.guessAsOf(asOf))
	}
	round.Submit(ctx, false)
	return forEach(all, func(r *glance) error { return r.finish(ctx) })
}

// lookUp describes the shard's current version, as of a position or later.
func (r *glance) lookUp(ctx context.Context, asOf readgate.Position) error {
	changes, err := r.g.Partitions.History(ctx, r.shard, asOf, 1)
	if r.change = (readgate.Change{Deleted: true}); len(changes) > 0 {
		r.change = changes[0]
	}
	return err
}

func (r *glance) guessAsOf(asOf readgate.Position) *replica.Head {
	return &replica.Head{Version: r.change.Version, AsOf: max(asOf, r.change.Version)}
}

// finish takes whatever steps the read has left after its round: mostly none.
func (r *glance) finish(ctx context.Context) (err error) {
	for r.resolveDoubt(ctx); !r.placed(); r.resolveDoubt(ctx) {
		if r.err != nil {
			return r.err
		}
		asOf := max(r.g.Sequencer.Horizon(), r.result.Position) // its guess was older than the window
		if err := r.lookUp(ctx, asOf); err != nil {
			return err
		}
		r.record(ctx, r.guessAsOf(asOf))
	}
	if r.describe(r.result.Version); r.result.Version != r.change.Version {
		r.change, err = r.g.changeAt(ctx, r.shard, r.result.Version)
	}
	return err
}

// changeAt describes a version that was current a moment ago.
func (g *Gateway) changeAt(ctx context.Context, shard readgate.ID, version readgate.Position) (readgate.Change, error) {
	for _, limit := range [...]int{1, maxVersionsBack} {
		changes, err := g.Partitions.History(ctx, shard, version, limit)
		if err != nil {
			return readgate.Change{}, err
		}
		if i := slices.IndexFunc(changes, func(c readgate.Change) bool { return c.Version == version }); i >= 0 {
			return changes[i], nil
		}
	}
	return readgate.Change{}, errUnavailable
}

// Written returns when the version of a finished read was made. If no replica can tell, it returns the present.
func (g *Gateway) Written(ctx context.Context, r *Reading) time.Time {
	if head, ok := g.Partitions.LocalHead(r.shard); !ok || head.Version != r.result.Version || head.AsOf == head.Version {
		r.goAlone()
	}
	change, err := g.changeAt(ctx, r.shard, r.result.Version)
	if err != nil {
		return time.Now()
	}
	return change.Time
}
