package world

import (
	"context"
	"encoding/binary"
	"net/http"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/node"
	"readgate/internal/replica"
	"readgate/internal/storage/tombstone"
	"readgate/internal/verify/history"
)

// runElder plays an agent that twice thinks for so long that only a tombstone is left of its session.
// Its launcher resets it in between. At the end it sends its first commit again, whose outcome has gone.
func (w *world) runElder() {
	a := &agent{client: client{world: w}}
	a.forget()
	create := func() (plan, history.Op) {
		write := readgate.Write{Shard: a.unique("elder/"), Content: []byte(a.unique("line"))}
		p := plan{session: a.session, key: a.unique("key"), writes: []readgate.Write{write}}
		p.expected = []history.Write{{Shard: write.Shard, After: a.contents.keep(write.Content)}}
		a.contents.note(p)
		return p, a.submit(p)
	}
	first, _ := create()
	for range 2 {
		if chance(0.7) {
			a.fetch(shardName(0))
		}
		time.Sleep(timing.CommitLifetime + spread(2*time.Second, 5*time.Second))
		refused, op := create()
		if op.Code != string(readgate.SessionPruned) || a.reset("").Status != http.StatusNoContent {
			continue
		}
		time.Sleep(spread(time.Millisecond, 4*time.Second))
		// A 410 is no outcome, so a copy of the refused commit may be accepted after the reset. Its write is then a read.
		if _, op := create(); op.Code == string(readgate.SessionPruned) && !w.vouched && !w.endsInDisaster && !w.exists(refused.writes[0].Shard) {
			w.failf("a session is pruned that has read nothing since its reset: %v", op)
		}
	}
	time.Sleep(time.Until(w.began.Add(w.duration)))
	a.commit(first)
}

// exists reads a shard in a new session.
func (w *world) exists(shard string) bool {
	c := &client{world: w, session: w.unique("auditor")}
	return w.insist(func() history.Op {
		op, _ := c.read(history.Get, shard)
		return op
	}).Status == http.StatusOK
}

// corruptTombstones damages one of their files, which are too few for corruptFile to hit often.
func (w *world) corruptTombstones() { w.corruptFileIn(dataDir + "/" + replica.TombstonesDir) }

// auditTombstones checks that a node's backup would have every key that an agent has seen decided.
func (w *world) auditTombstones(h *host) {
	var mu sync.Mutex
	marks := map[tombstone.Mark]bool{}
	note := func(_ int, spent *event.Spent) error {
		mu.Lock()
		defer mu.Unlock()
		for mark := range slices.Chunk(spent.Marks, event.MarkBytes) {
			marks[tombstone.Mark(binary.BigEndian.Uint64(mark))] = true
		}
		return nil
	}
	decided := w.decidedKeys()
	w.await("the spent keys", func() bool {
		whole := false
		return h.call(time.Minute, func(ctx context.Context, n *node.Node) {
			snapshot, err := n.Gateway().Snapshot(ctx)
			whole = err == nil && snapshot.EachSpent(ctx, note) == nil
		}) && whole
	})
	for _, op := range decided {
		if !marks[tombstone.MarkOf(readgate.KeyID(readgate.SessionID(op.Session), op.Key), tombstone.UsedKey)] {
			w.failf("%v has no tombstone for the key of %v", h, op)
		}
	}
}

// decidedKeys returns the commits with keys that have been accepted.
func (w *world) decidedKeys() (ops []*history.Op) {
	for _, conn := range w.dialed {
		for _, x := range conn.exchanges {
			if x.Kind == history.Commit && x.Key != "" && x.Status == http.StatusOK {
				ops = append(ops, x.Op)
			}
		}
	}
	return ops
}
