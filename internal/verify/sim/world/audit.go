package world

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/session"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/replica"
	"readgate/internal/verify/history"
)

// audit reads everything back through every node of a healed cluster. All of it
// goes into the history, where the checker finds what was lost or differs.
func (w *world) audit() {
	for _, h := range w.hosts {
		c := &client{world: w, session: w.unique("auditor"), via: h}
		for i := range w.shards {
			w.insist(func() history.Op {
				op, _ := c.read(history.Get, shardName(i))
				return op
			})
		}
		w.auditTombstones(h)
		w.await("a listing", func() bool { return c.list("", 100) })
		shard := w.unique("audit/")
		p := plan{session: w.unique("auditor"), key: "key", writes: []readgate.Write{{Shard: shard, Content: text(nil, 2000)}}}
		p.expected = []history.Write{{Shard: shard, After: history.Sum(p.writes[0].Content)}}
		if op := w.insist(func() history.Op { return c.commit(p) }); op.Status != http.StatusOK {
			w.failf("a commit that conflicts with nothing was not accepted: %v", op)
		}
	}
	w.auditRecord()
	w.auditHistory()
	w.auditTrash()
	w.auditPurges()
	w.auditMerges()
	for _, p := range some(30, w.keyed) {
		w.insist(func() history.Op { return client{world: w}.commit(p) })
		w.compareReplicas(p.session)
	}
	for _, name := range w.compared {
		w.compareReplicas(name)
	}
}

// insist sends a request until it is answered. A healed cluster may still be shedding load.
func (w *world) insist(send func() history.Op) (op history.Op) {
	w.await("an answer", func() bool {
		op = send()
		return !op.Unknown()
	})
	return op
}

// A replicaState is what an operator is shown of a session, and what else bears on its next requests.
type replicaState struct {
	gateway.SessionState
	takenBack bool
	forgiven  *session.Forgiven
}

func (w *world) stateAt(ctx context.Context, g *gateway.Gateway, name string) (state replicaState, err error) {
	if state.SessionState, err = g.Session(ctx, name); err != nil || w.version < 10 { // before which a take-back could split the replicas
		return state, err
	}
	view, err := g.Partitions.View(ctx, replica.ViewRequest{Session: readgate.SessionID(name), AtLeast: g.Directory.Stamp().Position})
	if err == nil && !view.Pruned {
		state.takenBack, state.forgiven = view.TakenBack, view.Forgiven
	}
	return state, err
}

// compareReplicas checks that every node says the same of an idle session. A node
// answers from its own replica if it has one.
func (w *world) compareReplicas(session string) {
	ask := func(h *host) (state replicaState) {
		w.await("a session's state", func() bool {
			var err error
			return h.call(serverDeadline, func(ctx context.Context, n *node.Node) { state, err = w.stateAt(ctx, n.Gateway(), session) }) && err == nil
		})
		for i := range state.Reads {
			state.Reads[i].Crowd = 0 // a hint for operators, which a replica loses with its cache
		}
		return state
	}
	first := ask(w.hosts[0])
	for _, h := range w.hosts[1:] {
		// It may be pruned at any time, so a difference counts only if the first still stands.
		if other := ask(h); !reflect.DeepEqual(first, other) && reflect.DeepEqual(first, ask(w.hosts[0])) {
			w.failf("replicas differ on %s:\n%v has %+v\n%v has %+v", session, w.hosts[0], first, h, other)
		}
	}
}

// auditDisks waits until all garbage should have gone, and checks that it has.
func (w *world) auditDisks() {
	trashed := w.listTrash()
	w.idle = true
	defer func() { w.idle = false }()
	time.Sleep(2*timing.CommitLifetime + 15*time.Second)
	var liveBytes int64
	latest, deletes := map[string]int{}, map[string]int{}
	for _, conn := range w.dialed {
		for _, x := range conn.exchanges {
			for _, write := range x.Writes {
				latest[write.Shard] = max(latest[write.Shard], write.After.Bytes, 1)
				if write.Delete && x.s3 {
					deletes[write.Shard]++
				}
			}
		}
	}
	for _, size := range latest {
		liveBytes += int64(size) + 2<<10
	}
	for id, size := range trashed { // which gets room only for what clients have deleted
		if deletes[id.Shard]--; deletes[id.Shard] < 0 {
			w.failf("the trash has more entries for %s than S3 deletes were sent", id.Shard)
		}
		if !slices.ContainsFunc(w.discarded, func(d discarded) bool { return d.ID == id }) { // or it has just been counted
			liveBytes += int64(min(size, latest[id.Shard]))
		}
	}
	historyBytes := w.config.HistoryBytes
	if w.config.HistoryRetention > 0 { // which has passed
		historyBytes = min(historyBytes, w.config.AgelessHistoryBytes)
	}
	for _, h := range w.hosts {
		const idleLogBytes = 8 << 10
		u := h.status().Usage
		blobBytes := 2*(liveBytes+u.HistoryBytes) + 6*w.config.SegmentBytes
		if u.MissingBlobs > 0 || u.LogBytes > idleLogBytes || u.HistoryBytes > historyBytes || u.Record.Bytes > w.config.RecordBytes || u.BlobBytes > blobBytes {
			w.failf("%v has not come back within its budgets, or %d bytes of blobs: %+v", h, blobBytes, u)
		}
		h.call(time.Second, func(_ context.Context, n *node.Node) {
			if pinned := n.Bodies().PinnedBytes(); pinned > 0 {
				w.failf("%v is idle, and has not released %d bytes of its arena", h, pinned)
			}
		})
	}
	w.reach("disks audited")
}
