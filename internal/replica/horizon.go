package replica

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// A partition's horizon is the position back to which its old versions are promised. Only an event in the log moves it.
//
// The invariants are:
//
//  1. A replica drops a chain only if that was superseded at or before the horizon.
//  2. A replica that lacks the blob of a later chain goes on asking for it, and is not whole meanwhile.
//
// So a peer that denies having such a blob has not trimmed it, and the blob is worth waiting for. A replica moves the horizon
// when its node's budgets call for that (trim.go), or when every node that could have a blob denies it (repair.go).
//
// The horizon ends a promise, and erases nothing. A replica that has room keeps earlier chains, and fetches those that its
// peers still have. So neither one small disk nor one lost blob costs the other replicas their history.

// horizonTimeout is how long a replica waits for the log to take a horizon. It asks again when it next needs one.
const horizonTimeout = time.Second

// trimmed is the point at which the last chain to be dropped was superseded.
// The replica has every chain that was current there or later.
type trimmed cluster.Stamp

func (t *trimmed) Fields(c *wire.Codec) {
	if wire.Int(c, &t.Position); c.Added(1, true) {
		wire.Int(c, &t.Time)
	}
}

func later(a, b cluster.Stamp) cluster.Stamp {
	if b.Position > a.Position {
		return b
	}
	return a
}

// loadHorizon reads the horizon, and how far the replica has trimmed. Formats up to 6 do not say when that was, so it may have been just now.
func (r *replica) loadHorizon() {
	if r.get(r.key(trimmedTo), &r.trimmed) && r.trimmed.Time == 0 {
		r.trimmed.Time = r.at.stamp.Time
	}
	r.get(r.key(horizon), &r.horizon)
	r.horizon = later(r.horizon, cluster.Stamp(r.trimmed))
}

func (r *replica) applyHorizon(e *event.Event) {
	var to cluster.Stamp
	if r.decode(e.Body, &to) {
		r.horizon = later(r.horizon, to)
		r.set(r.key(horizon), wire.Marshal(&r.horizon))
	}
}

// A horizonMove is where a replica wants its partition's horizon to be, at least.
type horizonMove struct {
	*replica
	to cluster.Stamp
}

// moveHorizons puts some horizons in the log, and reports whether they are there. It does not wait for the replicas
// to apply them, so one that lags can still make room. The caller holds no replica's lock.
func (s *Store) moveHorizons(ctx context.Context, moves ...horizonMove) bool {
	var op sequencer.Op
	for _, m := range moves {
		_ = m.with(func() { // a replica that has gone wants nothing
			if m.to.Position > m.horizon.Position {
				op.Events = append(op.Events, event.New(event.KindHorizon, ownerOf(m.number), &m.to))
			}
		})
	}
	//sim:plant unlogged-horizon false
	if len(op.Events) > 0 {
		ctx, cancel := context.WithTimeout(ctx, horizonTimeout)
		defer cancel()
		if answer, err := s.Sequencer.Submit(ctx, &op, nil); err != nil || answer.Status != sequencer.Placed {
			return false
		}
		//sim:probe horizon logged
	}
	for _, m := range moves {
		_ = m.with(func() { m.horizon = later(m.horizon, m.to) }) // likewise
	}
	return true
}

// promises reports whether a shard's chain that starts at a version was still current at the horizon, or came later.
func (r *replica) promises(shard readgate.ID, start readgate.Position) bool {
	h := r.head(shard)
	promised := start >= h.keptFrom
	r.chainsBefore(shard, h, r.horizon.Position+1, func(atHorizon *chain) bool {
		promised = start >= atHorizon.start()
		return false
	})
	return promised
}

// Horizon returns the horizon of a shard's partition, if this node has a replica of it.
func (s *Store) Horizon(shard readgate.ID) (at readgate.Position, held bool) {
	r := s.local(shard, 0)
	held = r != nil && r.with(func() { at = r.horizon.Position }) == nil
	return at, held
}
