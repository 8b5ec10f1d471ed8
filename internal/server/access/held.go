package access

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"readgate"
	"readgate/internal/net/wire"
)

// Every request needs the table, and one of S3 the signers too. Their partitions may be down while the others serve. So a node
// holds a copy of each, also across a restart, which the leader confirms. If that fails it asks a replica, and if that has failed, its peers.

// heldShards are in the order of copies.held.
var heldShards = [...]string{readgate.TokensShard, readgate.SignersShard}

const heldTable, heldSigners = 0, 1

// A shardCopy is a version that was current at a position. The zero value is one too: no shard existed at the start.
type shardCopy struct {
	doc  readgate.Document
	asOf readgate.Position
}

func (c *shardCopy) Fields(w *wire.Codec) {
	wire.Int(w, &c.asOf)
	wire.Int(w, &c.doc.Version)
	w.Bool(&c.doc.Exists)
	w.Bytes(&c.doc.Content)
}

type copies struct {
	store *Store
	held  [len(heldShards)]held
}

type held struct {
	mu     sync.Mutex
	latest shardCopy
	// stranded is set if the leader has confirmed no copy, and no replica has then given one.
	stranded atomic.Bool
}

// keep takes a copy unless it has a later one, and returns the one that it has then.
func (h *held) keep(c shardCopy) shardCopy {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.asOf > h.latest.asOf {
		h.latest = c
	}
	return h.latest
}

func (h *held) get() shardCopy { return h.keep(shardCopy{}) }

// latest returns the current version of a held shard, and a position at which it was current.
func (s *copies) latest(ctx context.Context, which int) (readgate.Document, readgate.Position, error) {
	if s.store.peers == nil {
		return s.store.shards.Latest(ctx, heldShards[which])
	}
	h := &s.held[which]
	c, current, err := s.confirmAny(ctx, which)
	if err == nil && !current {
		c.doc, c.asOf, err = s.store.shards.Latest(ctx, heldShards[which])
		h.stranded.Store(err != nil)
	}
	if err != nil {
		return readgate.Document{}, 0, err
	}
	h.stranded.Store(false)
	h.keep(c)
	return c.doc, c.asOf, nil
}

func (s *copies) confirmAny(ctx context.Context, which int) (c shardCopy, current bool, err error) {
	confirm := func(held shardCopy) (done bool) {
		c.doc = held.doc
		c.asOf, current, err = s.store.peers.Confirm(ctx, heldShards[which], held.doc.Version, held.asOf)
		return current || err != nil
	}
	h := &s.held[which]
	tried := h.get()
	if confirm(tried) || !h.stranded.Load() || !s.areShared() {
		return c, current, err
	}
	s.store.peers.ConsultInTurn(ctx, func() []byte { return wire.Marshal(&question{copyOf: which + 1, after: tried.asOf}) }, func(encoded []byte) bool {
		var a answer
		if wire.Unmarshal(encoded, &a) != nil || a.copy.asOf <= tried.asOf {
			return false
		}
		a.copy.doc.Content = bytes.Clone(a.copy.doc.Content)
		tried = h.keep(a.copy)
		return confirm(tried)
	})
	return c, current, err
}

func (s *copies) areShared() bool { return s.store.Version != nil && s.store.Version() >= 10 }

// copyFor answers a peer that is stranded.
func (s *copies) copyFor(q *question) (a answer) {
	if q.copyOf > 0 && q.copyOf <= len(s.held) {
		if c := s.held[q.copyOf-1].get(); c.asOf > q.after {
			a.copy = c
		}
	}
	return a
}
