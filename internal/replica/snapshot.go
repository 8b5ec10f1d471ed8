package replica

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A snapshot is every shard as it stood at one position. Nothing is copied to
// make one: it is read out of the history, which is held for it meanwhile.
//
// The hold only makes success likely. What makes a snapshot right is that a
// replica knows how far it has trimmed, and refuses any position before that.

const (
	// heldBudgets is how many times its budget history may exceed it by for a hold.
	heldBudgets = 15
	// snapshotPageShards bounds the time for which a page has the replica's lock.
	snapshotPageShards = 128
)

// Hold has every node keep the versions that stood at a position, until ctx ends.
func (s *Store) Hold(ctx context.Context, at readgate.Position) {
	renew := func(lease time.Duration) {
		for _, n := range s.Directory.Map().Nodes {
			s.RPC.Notify(n.Address, rpc.Hold, &hold{at, lease})
		}
	}
	defer renew(timing.SnapshotLease) // not at once, because another snapshot may be of the same position
	for {
		renew(timing.MaxSilence + timing.SnapshotLease) // this node may stand still for as long as its client waits
		if !wait.For(ctx, timing.RenewSnapshotEvery) {
			return
		}
	}
}

type hold struct {
	at    readgate.Position
	lease time.Duration
}

func (h *hold) Fields(c *wire.Codec) {
	wire.Int(c, &h.at)
	wire.Int(c, &h.lease)
}

// holds are the positions that history is being kept for. Each lapses by itself.
type holds struct {
	mu      sync.Mutex
	until   map[readgate.Position]time.Time
	inTouch time.Time // when the node last applied some of the log
}

// outOfTouchAfter is how long a node can go without the log before a hold may have lapsed unheard.
// Holds are only in memory, so a node that has just started is out of touch too.
const outOfTouchAfter = timing.SnapshotLease / 2

// keepInTouch notes that the node has applied some of the log. If it was out of
// touch, everything is held for one lease, in which the real holds are renewed.
func (h *holds) keepInTouch() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.inTouch) > outOfTouchAfter {
		h.keep(hold{0, timing.SnapshotLease})
	}
	h.inTouch = time.Now()
}

func (h *holds) renew(held hold) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.keep(held)
}

func (h *holds) keep(held hold) {
	if h.until == nil {
		h.until = map[readgate.Position]time.Time{}
	}
	h.until[held.at] = time.Now().Add(held.lease)
}

func (h *holds) oldest() readgate.Position {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.inTouch) > outOfTouchAfter {
		return 0
	}
	maps.DeleteFunc(h.until, func(_ readgate.Position, until time.Time) bool { return time.Now().After(until) })
	oldest := readgate.Position(math.MaxUint64)
	for at := range h.until {
		oldest = min(oldest, at)
	}
	return oldest
}

// trimmed is the position at which the last chain to be dropped was superseded.
// The replica has every version that was current there or later.
type trimmed struct{ to readgate.Position }

func (t *trimmed) Fields(c *wire.Codec) { wire.Int(c, &t.to) }

// An Entry is a shard that existed at a snapshot's position, or had been Deleted by then.
type Entry struct {
	Shard   string
	Version readgate.Position
	Bytes   int
	Deleted bool
}

// A SnapshotPage is some of a partition's entries, perhaps none.
type SnapshotPage struct {
	Entries []Entry
	PageEnd
}

// Fields implements wire.Message.
func (p *SnapshotPage) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &p.Entries) {
		c.String(&p.Entries[i].Shard)
		wire.Int(c, &p.Entries[i].Version)
		wire.Int(c, &p.Entries[i].Bytes)
		c.Bool(&p.Entries[i].Deleted)
	}
	p.PageEnd.Fields(c)
}

// Snapshot returns a page of the shards as they stood at a position. It fails
// with ErrGone if no replica that answers has kept enough history.
func (s *Store) Snapshot(ctx context.Context, cursor Cursor, at readgate.Position) (*SnapshotPage, error) {
	return ask[SnapshotPage](ctx, s, rpc.Snapshot, &snapshotQuery{cursor.query(at)})
}

// A snapshotQuery is for the position in its target.
type snapshotQuery struct{ pageQuery }

func (q *snapshotQuery) answer(r *replica) (*SnapshotPage, error) {
	page, kept := new(SnapshotPage), false
	err := r.with(func() {
		var t trimmed
		r.get(r.key(horizon), &t)
		if kept = t.to <= q.atLeast; kept {
			q.fill(r, page)
		}
	})
	if err == nil && !kept {
		err = ErrGone
	}
	return page, err
}

// fill seeks each shard's version, since one shard may have millions.
func (q *snapshotQuery) fill(r *replica, page *SnapshotPage) {
	it, err := r.reader().NewIter(&pebble.IterOptions{LowerBound: r.key(revisions, q.from[:]...), UpperBound: r.key(revisions + 1)})
	if !r.check(pebbledb.Classify(err)) {
		return
	}
	defer func() { r.check(pebbledb.Classify(it.Close())) }()
	for shards, more := 0, it.First(); more; shards++ {
		shard := readgate.ID(it.Key()[2:])
		if shards == snapshotPageShards {
			page.More, page.Next = true, shard
			return
		}
		var rev Revision
		if versionOf(it.Key()) <= q.atLeast && it.SeekLT(r.revisionKey(shard, q.atLeast+1)) && r.decode(it.Value(), &rev) {
			page.Entries = append(page.Entries, Entry{rev.Shard, versionOf(it.Key()), rev.Bytes, rev.Form == event.Deleted})
		}
		more = it.Error() == nil && it.SeekGE(r.revisionKey(shard, afterAll)) // a seek forgets an error
	}
}
