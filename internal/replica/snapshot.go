package replica

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A snapshot is every shard as it stood at one position. Nothing is copied to
// make one: it is read out of the history, which is held for it meanwhile.
//
// The hold only makes success likely. What makes a snapshot right is that a
// replica knows how far it has trimmed, and refuses any position before that.

const (
	// While a snapshot holds old versions, they may exceed their room by heldBudgets times Budgets.HistoryBytes.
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
		if kept = r.trimmed.Position <= q.atLeast; kept {
			q.fill(r, page)
		}
	})
	if err == nil && !kept {
		err = ErrGone
	}
	return page, err
}

func (q *snapshotQuery) fill(r *replica, page *SnapshotPage) {
	r.saveHeads() // so that the table has every shard
	shards := 0
	r.scan(r.reader(), r.key(heads, q.from[:]...), r.key(heads+1), func(key, value []byte) bool {
		shard := readgate.ID(key[2:])
		if shards++; shards > snapshotPageShards {
			page.More, page.Next = true, shard
			return false
		}
		h := r.heads.get(shard)
		if h == nil {
			if h = new(head); !r.decode(value, h) {
				return false
			}
		}
		r.revisionsBefore(shard, h, q.atLeast+1, func(version readgate.Position, encoded []byte) bool {
			var rev Revision
			if r.decode(encoded, &rev) {
				page.Entries = append(page.Entries, Entry{rev.Shard, version, rev.Bytes, rev.Form == event.Deleted})
			}
			return false
		})
		return true
	})
}
