package replica

import (
	"context"
	"math"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

// A replica that has lost some tombstones has a hole, and passes questions that fall in it to the others.
// It fills the hole with all that one of them has in that range. Replicas are at different points, so:
//
//   - The peer must have come as far as the replica that asks, or it would lack the latest tombstones.
//   - It may still have the record of a session that the other has buried. It adds a tombstone for that.
//   - The replica that asks waits until it has come as far as the peer. A key would otherwise have its tombstone before its outcome.

const (
	marksPerPage = 32 << 10
	// mendTimeout bounds the asking for one page, and the wait for its position.
	mendTimeout, mendRetryAfter = 5 * time.Second, 250 * time.Millisecond
)

// mendTombstones fills holes, until ctx ends.
func (s *Store) mendTombstones(ctx context.Context, damaged bell) {
	for damaged.await(ctx) {
		failed := false
		for _, r := range s.replicas() {
			holes, stuck := r.tombstones.Holes(), false
			if len(holes) > 0 {
				damaged.ring()
				stuck = s.Directory.Map() == nil || !s.mendSome(ctx, r, holes)
			}
			s.searches[r.number].tombstones.note(stuck)
			failed = failed || stuck
		}
		if failed {
			wait.For(ctx, mendRetryAfter)
		}
	}
}

// mendSome fills the first part of each hole, and reports whether it could.
func (s *Store) mendSome(ctx context.Context, r *replica, holes []tombstone.Hole) bool {
	ctx, cancel := context.WithTimeout(ctx, mendTimeout)
	defer cancel()
	mended := false
	for _, hole := range holes {
		var page marksPage
		if s.router.Ask(ctx, rpc.Marks, &marksQuery{target{r.number, r.settledPosition()}, hole.Span}, r.number, nil, &page) != nil {
			continue
		}
		if s.applied.Await(ctx, uint64(page.at), mendTimeout); r.position() >= page.at {
			r.tombstones.Mend(hole, page.part, page.marks)
			mended = true
		}
	}
	return mended
}

// settledPosition returns the replica's position at a moment when no batch is half applied. The replica then has no later event.
func (r *replica) settledPosition() readgate.Position {
	r.store.applying.Lock()
	defer r.store.applying.Unlock()
	return r.position()
}

type marksQuery struct {
	target
	span tombstone.Span
}

func (q *marksQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	q.span.Fields(c)
}

// A marksPage has all the marks in the first part of a span. None is of an event after at.
type marksPage struct {
	part  tombstone.Range
	marks tombstone.Marks
	at    readgate.Position
}

func (p *marksPage) Fields(c *wire.Codec) {
	p.part.Fields(c)
	p.marks.Fields(c)
	wire.Int(c, &p.at)
}

func (q *marksQuery) answer(r *replica) (*marksPage, error) {
	span := r.tombstones.FirstPart(q.span, marksPerPage)
	if r.store.checkpoint(r) == 0 { // the database then has all sessions
		return nil, route.ErrNotHere
	}
	var inSpan []readgate.ID
	err := r.eachStoredSession(func(id readgate.ID) {
		if id.Epoch() == span.Epoch && span.Overlaps(tombstone.RangeOf(id)) {
			inSpan = append(inSpan, id)
		}
	})
	if err != nil {
		return nil, err
	}
	page := &marksPage{part: span.Range}
	for _, id := range inSpan {
		_ = r.with(func() { // if the replica has gone, Read fails
			s := r.session(id, false) // which gives it any tombstone that it is due as a pruned one
			if r.keepOrUnload(id, s); s.keys.any() {
				page.marks = append(page.marks, tombstone.MarkOf(id, tombstone.UnlistedKeys))
			}
		})
	}
	marks, err := r.tombstones.Read(span)
	if err != nil {
		return nil, route.ErrNotHere
	}
	page.marks, page.at = append(page.marks, marks...), r.settledPosition()
	return page, nil
}

// eachStoredSession visits the IDs of the sessions that the last checkpoint has, and of some that have gone. The caller does not hold the lock.
func (r *replica) eachStoredSession(visit func(readgate.ID)) error {
	if err := r.with(func() { r.readers.Add(1) }); err != nil {
		return err
	}
	defer r.readers.Done()
	pages := pebbledb.Span{Lower: r.pages.sessions.PageKey(0), Upper: r.pages.sessions.PageKey(math.MaxUint64), Visit: func(_, page []byte) bool {
		for record := range paged.Page(page).Records() {
			visit(record.ID)
		}
		return true
	}}
	table := pebbledb.Span{Lower: r.key(sessions), Upper: r.key(sessions + 1), Visit: func(key, _ []byte) bool {
		visit(readgate.ID(key[2:]))
		return true
	}}
	return pebbledb.ScanTogether(r.store.db, pages, table) // sessions move between the two
}
