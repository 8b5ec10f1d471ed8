package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/core/event"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// maxVersionsBack is how many of a shard's latest versions changeAt searches.
const maxVersionsBack = 4096

// A GlanceRequest asks for the version, size and date of many shards on a session's behalf.
type GlanceRequest struct {
	Session string
	Named   Named
	Shards  []string
	At      readgate.Position // of the page that listed them
	Arrived time.Time         // as in a ReadRequest
}

// Listed is what a listing shows of a shard.
type Listed struct {
	Version readgate.Shown
	Time    time.Time
	Bytes   int
}

type glance struct {
	Reading
	change readgate.Change
}

// Glance describes each shard as it was when it was listed, and records a read of that version that counts like a HEAD.
// It loads no content. The receipts must be settled, unless it fails.
func (g *Gateway) Glance(ctx context.Context, request GlanceRequest) ([]Listed, []Receipt, error) {
	if err := openToRead(ctx, g, request.Session); err != nil {
		return nil, nil, refusal(err)
	}
	if err := charge(ctx, listingWork+len(request.Shards)*admission.EventWork); err != nil {
		return nil, nil, refusal(err)
	}
	all := make([]*glance, len(request.Shards))
	for i, shard := range request.Shards {
		all[i] = &glance{Reading: Reading{shard: readgate.ShardID(shard), named: request.Named, bare: true}}
		g.begin(&all[i].Reading, request.Session, readgate.Subject{Name: shard}, false)
		//sim:plant listed-object-unread insert all[i].read.RequestID = 0
		all[i].arrived, all[i].alone = orNow(request.Arrived), true
	}
	err := g.recordGlances(ctx, all, request.At)
	changes, receipts := make([]Listed, len(all)), make([]Receipt, len(all))
	for i, r := range all {
		if r.Release(); err != nil {
			g.retract(r.Receipt, event.KindWithdrawn)
		}
		changes[i], receipts[i] = Listed{g.shown(r.change.Version), r.change.Time, r.change.Bytes}, r.Receipt
	}
	return changes, receipts, refusal(err)
}

func (g *Gateway) recordGlances(ctx context.Context, all []*glance, at readgate.Position) error {
	shards := make([]readgate.ID, len(all))
	for i, r := range all {
		shards[i] = r.shard
	}
	var left []*glance // have changed since, or their replicas did not answer
	for i, latest := range replica.Latest(ctx, g.Partitions, shards, at) {
		if all[i].change = latest; latest.Version == 0 || latest.Version > at {
			left = append(left, all[i])
		}
	}
	err := parallel.Each(left, func(r *glance) (err error) {
		r.change, err = g.changeAt(ctx, r.shard, at)
		return err
	})
	if err != nil {
		return err
	}
	var round Round
	for _, r := range all {
		r.found = &replica.Head{Version: r.change.Version, AsOf: at}
		round.addRead(&r.Reading, nil)
	}
	round.Submit(ctx, false)
	for _, r := range all {
		r.describe(r.change.Version)
		r.again.First, err = at, cmp.Or(err, r.err)
	}
	return err
}

// changeAt describes the version that was current at a recent position.
func (g *Gateway) changeAt(ctx context.Context, shard readgate.ID, at readgate.Position) (readgate.Change, error) {
	for limit := 1; limit <= maxVersionsBack; limit *= 16 {
		changes, err := g.Partitions.History(ctx, shard, at, limit)
		if err != nil {
			return readgate.Change{}, err
		}
		if i := slices.IndexFunc(changes, func(c readgate.Change) bool { return c.Version <= at }); i >= 0 {
			return changes[i], nil
		}
	}
	return readgate.Change{}, errUnavailable
}

// Written returns when the version of a finished read was made. If no replica can tell, it fails:
// tools compare dates, and skip copies on the strength of them.
func (g *Gateway) Written(ctx context.Context, r *Reading) (time.Time, error) {
	if r.doc.Version == r.result.Version && r.doc.WallMillis != 0 {
		return time.UnixMilli(r.doc.WallMillis), nil
	}
	if head, ok := g.Partitions.LocalHead(r.shard); !ok || head.Version != r.result.Version || head.AsOf == head.Version {
		r.goAlone()
	}
	change, err := g.changeAt(ctx, r.shard, r.result.Version)
	return change.Time, refusal(err)
}
