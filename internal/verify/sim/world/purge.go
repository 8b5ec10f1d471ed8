package world

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/trashcan"
	"readgate/internal/node"
	"readgate/internal/replica"
)

// A leak is a shard whose versions have secrets. It is a system shard, so that the agents and their checker need not know of it.
type leak struct {
	shard string
	// These are of the writes that were answered. A blob of any other may come at any time.
	versions []readgate.Position
	secrets  [][]byte
	purged   bool
	// reader is a session that has asked for the lines with a secret, if there is one.
	reader string
}

func force(ctx context.Context, n *node.Node, writes []readgate.Write) (readgate.Position, error) {
	outcome, err := n.Gateway().Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("rm"), Scope: readgate.ScopeCommit, Forced: true, Writes: writes})
	return outcome.Position, err
}

// runPurger leaks secrets in every form of a version, and purges them amid the faults.
func (w *world) runPurger() {
	const most = 3
	for ; !w.stopping && len(w.leaks) < most; time.Sleep(spread(time.Second, 10*time.Second)) {
		if h := pick(w.hosts...); h.ready() {
			l := &leak{shard: readgate.SystemShard(w.unique("leak/"))}
			w.leaks = append(w.leaks, l)
			w.fill(l)
			w.quote(l)
			time.Sleep(spread(time.Millisecond, 5*time.Second))
			w.purge(l)
		}
	}
}

// fill stops at the first write that is in doubt. Each names the version before, so none can follow the purge.
func (w *world) fill(l *leak) {
	var content []byte
	var last readgate.Position
	for _, grows := range []int{100, 3000, 0, 0, 3000}[:pick(1, 3, 5)] {
		secret := fmt.Appendf(nil, "%016x%016x", rand.Uint64(), rand.Uint64())
		content = slices.Concat(content, secret, bytes.Repeat([]byte("."), grows))
		write := readgate.Write{Shard: l.shard, Content: content, Condition: readgate.Unchanged(last, last != 0), Trash: pick(readgate.NoTrash, readgate.TrashUntilExpired)}
		var at readgate.Position
		var err error
		if !pick(w.hosts...).call(serverDeadline, func(ctx context.Context, n *node.Node) { at, err = force(ctx, n, []readgate.Write{write}) }) || err != nil {
			l.secrets = nil // that write has them all
			return
		}
		last, l.versions, l.secrets = at, append(l.versions, at), append(l.secrets, secret)
	}
}

// quote has a session put a further secret in its question. Like those of the writes, it counts if its request is answered.
func (w *world) quote(l *leak) {
	h := pick(w.hosts...)
	if l.secrets == nil || !h.ready() || h.status().Version < replica.RedactionVersion {
		return
	}
	secret := fmt.Appendf(nil, "%016x%016x", rand.Uint64(), rand.Uint64())
	request := gateway.ReadRequest{Session: readgate.SystemSession(w.unique("reader")), Shard: l.shard, Question: readgate.Lines.Of(string(secret))}
	var err error
	if !h.call(serverDeadline, func(ctx context.Context, n *node.Node) {
		var receipt gateway.Receipt
		if _, receipt, err = n.Gateway().Read(ctx, request); err == nil {
			n.Gateway().Announce(receipt)
			n.Gateway().Settle(receipt, true)
		}
	}) || err != nil {
		return
	}
	l.reader, l.secrets = request.Session, append(l.secrets, secret)
	w.reach("secret in a question")
}

// auditReader checks that the session's read is still stale, now that it has been redacted.
func (w *world) auditReader(l *leak) {
	var outcome readgate.Outcome
	pick(w.hosts...).call(serverDeadline, func(ctx context.Context, n *node.Node) {
		outcome, _ = n.Gateway().Commit(ctx, gateway.CommitRequest{Session: l.reader, Writes: []readgate.Write{{Shard: l.shard + "-plan"}}})
	})
	if outcome.Verdict == readgate.Accepted && outcome.Observed == 0 {
		w.failf("a plan that rests on %q was accepted after its purge", l.shard)
	}
}

// purge makes one try. If that is answered, no node may give out a version, though it has just done so.
func (w *world) purge(l *leak) {
	witness, hosts := pick(w.hosts...), slices.Clone(w.hosts)
	peek := func(h *host, version readgate.Position) bool {
		var doc readgate.Document
		return h.call(serverDeadline, func(ctx context.Context, n *node.Node) { doc, _ = n.Gateway().Peek(ctx, l.shard, version) }) && doc.Exists
	}
	for _, version := range l.versions {
		peek(witness, version)
	}
	var err error
	if !pick(hosts...).call(time.Minute, func(ctx context.Context, n *node.Node) {
		_, _, err = trashcan.Can{Gateway: n.Gateway()}.Erase(ctx, l.shard, nil, func(ctx context.Context, writes []readgate.Write) (readgate.Position, error) {
			return force(ctx, n, writes)
		})
	}) || err != nil {
		return
	}
	l.purged = true
	for _, version := range slices.Backward(l.versions) {
		if peek(witness, version) && !w.endsInDisaster {
			w.failf("%v gives out version %d of %q, which has been purged", witness, version, l.shard)
		}
	}
}

// auditPurges waits until no file has a secret, but for those that were set aside as damaged, and no node says that one may.
func (w *world) auditPurges() {
	for _, l := range w.leaks {
		w.await("a purge", func() bool {
			if !l.purged {
				w.purge(l)
			}
			return l.purged
		})
	}
	for _, h := range w.hosts {
		if w.leaks == nil {
			return
		}
		w.await(h.name+" to wipe its files", func() bool {
			time.Sleep(time.Second)
			return h.ready() && !h.status().Reasons.Has(node.Wiping) && !slices.ContainsFunc(h.disk.paths(h.config.Dir), h.hasSecret)
		})
		w.reach("files found free of purged content")
	}
	for _, l := range w.leaks {
		if l.reader != "" && !w.endsInDisaster {
			w.auditReader(l)
		}
	}
}

func (h *host) hasSecret(path string) bool {
	f, err := h.disk.files.Open(path)
	if err != nil || strings.Contains(path, "damaged") {
		return false
	}
	content, _ := io.ReadAll(f) // a directory has none
	_ = f.Close()
	return slices.ContainsFunc(h.leaks, func(l *leak) bool {
		return slices.ContainsFunc(l.secrets, func(secret []byte) bool {
			found := bytes.Contains(content, secret)
			if found {
				h.tracef("%v has a secret of %q in %s", h, l.shard, path)
			}
			return found
		})
	})
}
