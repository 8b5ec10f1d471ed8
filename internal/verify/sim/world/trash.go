package world

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/trashcan"
	"readgate/internal/node"
	"readgate/internal/storage/trash"
	"readgate/internal/verify/history"
)

// A discarded is a shard that was written once, and that nothing but an S3 request has tried to delete.
type discarded struct {
	trash.ID
	content []byte
}

// runDiscarder writes shards and deletes them by S3. It does not insist, so a fault may leave any delete in doubt.
func (w *world) runDiscarder() {
	const most = 40
	for ; !w.stopping && len(w.discarded) < most; time.Sleep(spread(100*time.Millisecond, 3*time.Second)) {
		c := client{world: w, session: w.unique("discarder")}
		shard, content := w.unique("scrap/"), text(nil, pick(1, 1, 3000))
		written := c.commit(plan{
			session: c.session, key: "put", writes: []readgate.Write{{Shard: shard, Content: content}},
			expected: []history.Write{{Shard: shard, After: history.Sum(content)}},
		})
		if written.Status != http.StatusOK {
			continue
		}
		p := plan{session: c.session, key: "delete", writes: []readgate.Write{{Shard: shard, Kind: readgate.Delete}}, expected: []history.Write{{Shard: shard, Delete: true}}}
		r := p.request()
		r.s3 = true
		w.discarded = append(w.discarded, discarded{trash.ID{Shard: shard, Version: written.Position}, content})
		c.send(r)
	}
}

// withTrash calls f on any node until it succeeds.
func (w *world) withTrash(f func(context.Context, *node.Node, trashcan.Can) error) {
	w.await("the trash", func() bool {
		var err error
		return pick(w.hosts...).call(time.Minute, func(ctx context.Context, n *node.Node) { err = f(ctx, n, trashcan.Can{Gateway: n.Gateway()}) }) && err == nil
	})
}

// listTrash returns the size of each entry.
func (w *world) listTrash() (sizes map[trash.ID]int) {
	w.withTrash(func(ctx context.Context, _ *node.Node, can trashcan.Can) error {
		found := map[trash.ID]int{}
		err := can.Each(ctx, func(string) bool { return true }, func(e trashcan.Entry) error {
			found[e.ID] = e.Bytes
			return nil
		})
		sizes = found
		return err
	})
	return sizes
}

// auditTrash checks that each discarded shard is whole in just one place: it is either current, or in the trash.
// A delete that is in doubt may yet be applied, so it looks at the shard both before and after its entry.
func (w *world) auditTrash() {
	var trashed []discarded
	for _, d := range w.discarded {
		var before, kept, after readgate.Document
		w.withTrash(func(ctx context.Context, n *node.Node, can trashcan.Can) error {
			var errs [3]error
			before, _, errs[0] = n.Gateway().Latest(ctx, d.Shard)
			kept, errs[1] = can.Get(ctx, d.ID)
			after, _, errs[2] = n.Gateway().Latest(ctx, d.Shard)
			return errors.Join(errs[:]...)
		})
		switch {
		case !kept.Exists && !before.Exists:
			w.failf("%v has been deleted, and is not in the trash", d.ID)
		case kept.Exists && (after.Exists || !bytes.Equal(kept.Content, d.content)):
			w.failf("%v is in the trash with %d of %d bytes, and exists: %t", d.ID, len(kept.Content), len(d.content), after.Exists)
		case kept.Exists:
			w.reach("deleted shard found in the trash")
			trashed = append(trashed, d)
		}
	}
	listed := w.listTrash()
	for _, d := range trashed {
		if listed[d.ID] != len(d.content) {
			w.failf("%v is in the trash with %d bytes, and is listed with %d", d.ID, len(d.content), listed[d.ID])
		}
	}
}

// expireTrash shortens the retention, and waits until the trash has emptied by itself.
func (w *world) expireTrash() {
	w.withTrash(func(ctx context.Context, n *node.Node, _ trashcan.Can) (err error) {
		for i := 0; i < 2 && err == nil; i++ { // the second affirms it
			_, err = n.Choose(ctx, cluster.Choices{cluster.TrashRetention: "2s"})
		}
		return err
	})
	w.await("the trash to expire", func() bool {
		time.Sleep(time.Second)
		return len(w.listTrash()) == 0
	})
	w.reach("trash expired")
}
