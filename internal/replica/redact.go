package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A purged shard's text may also be in the partitions of the sessions that have read it: in their states, in their keys' outcomes,
// and in the read sets of their commits. To take it out is to redact a partition. Each replica does that for itself, in two rounds:
//
//  1. It has the log redact each session that quotes the shard. That changes what later commits get, so all replicas must agree on it.
//  2. Once every partition has had that round, no fork can bring the text back. The replica then looks at its sessions again, and
//     overwrites what only it has: their earlier records, the outcomes, and the read sets. No verdict depends on that.

// RedactionVersion is the first in which partitions are redacted.
const RedactionVersion = 10

// applyPatience is how long a redaction waits for the log, before it is left to the next try.
const applyPatience = 5 * time.Second

// secondRoundAfter outlasts a read or a fork that was under way at the purge.
const secondRoundAfter = timing.LeaderSilence + timing.RequestTimeout + time.Second

// redaction has the positions of the latest purges for which a replica has ended each round. Only the second is stored.
type redaction struct{ first, second atomic.Uint64 }

// A redactor is a replica at work on some purges.
type redactor struct {
	*replica
	// byShard has their positions.
	byShard map[readgate.ID]readgate.Position
}

func (r redactor) purgedAt(shard string) readgate.Position { return r.byShard[readgate.ShardID(shard)] }

func (r redactor) load() {
	var done redacted
	r.get(r.key(redactedFor), &done)
	r.redaction.second.Store(uint64(done.purge))
}

type redacted struct{ purge readgate.Position }

func (d *redacted) Fields(c *wire.Codec) { wire.Int(c, &d.purge) }

// A purgeReport is what one replica knows of purges.
type purgeReport struct {
	// byShard has those of its own shards.
	byShard map[readgate.ID]readgate.Position
	// first and second are as in its redaction, and it has applied at.
	first, second, at readgate.Position
}

func (p *purgeReport) Fields(c *wire.Codec) {
	type purgeOf struct {
		shard readgate.ID
		at    readgate.Position
	}
	var list []purgeOf
	for shard, at := range p.byShard {
		list = append(list, purgeOf{shard, at})
	}
	for i := range wire.Len(c, &list) {
		c.Array(list[i].shard[:])
		wire.Int(c, &list[i].at)
	}
	if c.Reading() {
		p.byShard = map[readgate.ID]readgate.Position{}
		for _, one := range list {
			p.byShard[one.shard] = one.at
		}
	}
	wire.Int(c, &p.first)
	wire.Int(c, &p.second)
	wire.Int(c, &p.at)
}

// A purgesQuery asks for the purges after a position.
type purgesQuery struct {
	target
	after readgate.Position
}

func (q *purgesQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	wire.Int(c, &q.after)
}

func (q *purgesQuery) answer(r *replica) (*purgeReport, error) {
	second := readgate.Position(r.redaction.second.Load())
	report := &purgeReport{map[readgate.ID]readgate.Position{}, max(second, readgate.Position(r.redaction.first.Load())), second, r.position()}
	for shard, p := range r.purged.all() {
		if p.Position > q.after {
			report.byShard[shard] = p.Position
		}
	}
	return report, nil
}

// Redacting returns the position of the latest purge that the node has heard of, until all partitions have been redacted for that, and otherwise 0.
func (w Wiper) Redacting() readgate.Position {
	if heard := w.Heard(); uint64(heard) > w.store.wipe.redacted.Load() && w.store.Directory.Version() >= RedactionVersion {
		return heard
	}
	return 0
}

// PurgeOf returns the position of a shard's latest purge as of another, or 0 if it has had none that is still being redacted.
func (w Wiper) PurgeOf(ctx context.Context, shard readgate.ID, atLeast readgate.Position) (readgate.Position, error) {
	return w.PurgeAfter(ctx, shard, readgate.Position(w.store.wipe.redacted.Load()), atLeast)
}

// PurgeAfter is PurgeOf for the purges after a position.
func (w Wiper) PurgeAfter(ctx context.Context, shard readgate.ID, after, atLeast readgate.Position) (readgate.Position, error) {
	report, err := ask[purgeReport](ctx, w.store, rpc.Purges, &purgesQuery{w.store.target(shard, atLeast), after})
	if err != nil {
		return 0, err
	}
	return report.byShard[shard], nil
}

// askAll returns the purges after a position that any partition has, and the least progress of one replica of each.
func (w Wiper) askAll(ctx context.Context, after, atLeast readgate.Position) (*purgeReport, error) {
	const atOnce = 8
	all := &purgeReport{byShard: map[readgate.ID]readgate.Position{}, first: afterAll, second: afterAll}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(atOnce)
	for partition := range w.store.Directory.Map().Partitions {
		group.Go(func() error {
			one, err := ask[purgeReport](ctx, w.store, rpc.Purges, &purgesQuery{target{partition, atLeast}, after})
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				maps.Copy(all.byShard, one.byShard)
				all.first, all.second, all.at = min(all.first, one.first), min(all.second, one.second), max(all.at, one.at)
			}
			return err
		})
	}
	return all, group.Wait()
}

// unredacted returns the node's replicas that have yet to be redacted for a purge.
func (w Wiper) unredacted(purged readgate.Position) (due []*replica) {
	if w.store.Directory.Version() < RedactionVersion {
		return nil
	}
	for _, r := range w.store.replicas() {
		if readgate.Position(r.redaction.second.Load()) < purged {
			due = append(due, r)
		}
	}
	return due
}

// IsUnredacted reports whether a replica has yet to be redacted for a purge, as after a copy or the end of an upgrade.
func (w Wiper) IsUnredacted(purged readgate.Position) bool { return w.unredacted(purged) != nil }

// NoteUnredacted counts that among the Erasures.
func (w Wiper) NoteUnredacted(purged readgate.Position) {
	if w.IsUnredacted(purged) {
		w.store.wipe.erasures.Add(1)
	}
}

var errOthersUnredacted = errors.New("another partition has yet to be redacted")

// Redact takes the next steps in redacting the node's partitions for all purges up to one. Call it until it succeeds.
// It then returns a position by which all the cluster's partitions had been redacted, so that no later entry of the log has the text.
func (w Wiper) Redact(ctx context.Context, purged readgate.Position) (readgate.Position, error) {
	if w.store.Directory.Version() < RedactionVersion {
		return purged, nil
	}
	due, after := w.unredacted(purged), afterAll
	for _, r := range due {
		after = min(after, readgate.Position(r.redaction.second.Load()))
	}
	all, err := w.askAll(ctx, after, purged)
	if err != nil {
		return 0, err
	} else if due == nil && all.second >= purged {
		w.store.wipe.redacted.Store(uint64(purged))
		return max(purged, all.at), nil
	}
	w.store.applied.Await(ctx, uint64(all.at), applyPatience)
	for _, r := range due {
		if r.position() < all.at { // it may lack a session's last events before that was redacted
			continue
		}
		byShard := maps.Clone(all.byShard)
		maps.DeleteFunc(byShard, func(_ readgate.ID, at readgate.Position) bool {
			return at <= readgate.Position(r.redaction.second.Load())
		})
		if next := (redactor{r, byShard}); readgate.Position(r.redaction.first.Load()) < purged {
			err = next.firstRound(ctx, purged)
		} else if all.first >= purged && time.Since(w.store.wipe.begun) >= secondRoundAfter {
			err = next.secondRound(ctx, purged)
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, errOthersUnredacted
}

// anyQuote also takes those of later versions. A question may be recorded after the purge and yet come from before it.
func anyQuote(_, _ readgate.Position) bool { return true }

func quoteOfPurged(version, purgedAt readgate.Position) bool { return version < purgedAt }

func (r redactor) firstRound(ctx context.Context, purged readgate.Position) error {
	_, err := r.redactSessions(ctx, anyQuote)
	if err == nil {
		r.redaction.first.Store(uint64(purged))
	}
	return err
}

func (r redactor) secondRound(ctx context.Context, purged readgate.Position) (err error) {
	for again, isDue := true, anyQuote; again && err == nil; isDue = quoteOfPurged { // or it would never end on a shard that is in use again
		again, err = r.redactSessions(ctx, isDue)
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(r.redactOutcomes(ctx), r.redactReadSets(ctx)); err != nil {
		return err
	}
	if err := r.with(func() { r.set(r.key(redactedFor), wire.Marshal(&redacted{purged})) }); err != nil {
		return err
	}
	r.store.checkpoint(r.replica) // which gives the database all of that
	r.redaction.second.Store(uint64(purged))
	return nil
}
