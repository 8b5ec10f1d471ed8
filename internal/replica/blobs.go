package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
)

const (
	errLowDisk   rpc.Error = "the disk is nearly full"
	errNotStaged rpc.Error = "the blob has not come"
)

// stageTimeout is how long the holders have before they are asked whether a blob has reached them.
const stageTimeout = 8 * minHedge

type staging struct {
	id   blob.ID
	data []byte
}

func (s *staging) Fields(c *wire.Codec) {
	s.id.Fields(c)
	c.Bytes(&s.data)
}

// An ack acknowledges a blob, in one incarnation of a node.
type ack struct{ incarnation uint64 }

func (a *ack) Fields(c *wire.Codec) { wire.Int(c, &a.incarnation) }

func (s *Store) serveBlobs() {
	rpc.OnCallAsync(s.RPC, rpc.Stage, func(b *staging, answer func(wire.Message, error)) {
		s.put(b, func(err error) { answer(&ack{s.Self.Incarnation}, err) })
	})
	rpc.OnCallAsync(s.RPC, rpc.Staged, func(id *blob.ID, answer func(wire.Message, error)) {
		if !s.blobs.Await(*id, func(err error) { answer(&ack{s.Self.Incarnation}, err) }) {
			answer(nil, errNotStaged)
		}
	})
	rpc.OnCall(s.RPC, rpc.Blob, func(_ context.Context, id *blob.ID) (*staging, error) {
		data, err := s.blobs.Get(*id)
		return &staging{*id, data}, err
	})
}

func (s *Store) put(b *staging, done func(error)) {
	if s.lowDisk.Load() {
		done(errLowDisk)
		return
	}
	id := b.id
	s.blobs.Put(id, b.data, func(err error) {
		if err == nil {
			s.orphans.suspect(id)
			s.bells.sweep.ring()
		}
		done(err)
	})
}

// Stage puts a blob on the disks of a majority of its shard's replicas, and
// returns the incarnations in which they acknowledged it. The rest get it too, unless
// they are down; they fetch it when they find it missing.
//
// A holder that is slow to answer is most likely busy, and sending it the blob again would
// make it busier. So it is only asked whether it has the blob. That question follows the blob
// on the same lane, and the blob is sent again only if the answer is no.
func (s *Store) Stage(ctx context.Context, id blob.ID, data []byte) ([]uint64, error) {
	wait.Before(ctx)
	st := &stager{
		Store: s, partition: s.Directory.Map().PartitionOf(id.Shard), blob: &staging{id, data},
		replies: make(chan rpc.Reply, maxStageCalls),
	}
	defer func() { s.RPC.Forget(st.calls...) }()
	review := time.NewTicker(minHedge)
	defer review.Stop()
	for st.askHolders(); ; {
		select {
		case reply := <-st.replies:
			st.hear(reply)
		case <-review.C:
			st.askHolders()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if incarnations := st.incarnations(); s.Directory.Map().Quorum(st.partition, incarnations) {
			return incarnations, nil
		}
	}
}

// maxStageCalls bounds the calls that one blob has unanswered.
const maxStageCalls = 32

// A stager is one blob on its way to its holders.
type stager struct {
	*Store
	partition int
	blob      *staging
	holders   []stagedAt
	replies   chan rpc.Reply
	calls     []uint64
}

// stagedAt is how far one holder has come.
type stagedAt struct {
	address     string
	sent        bool      // the blob may be on its way there, or there
	due         time.Time // for the next call
	incarnation uint64    // in which the holder acknowledged it, or 0
}

func (st *stager) holder(address string) *stagedAt {
	i := slices.IndexFunc(st.holders, func(h stagedAt) bool { return h.address == address })
	if i < 0 {
		i, st.holders = len(st.holders), append(st.holders, stagedAt{address: address})
	}
	return &st.holders[i]
}

// askHolders sends the blob to those that lack it, and asks those that have long been silent.
func (st *stager) askHolders() {
	m := st.Directory.Map()
	for _, id := range m.Partitions[st.partition].Holders() {
		node := m.Node(id)
		switch h := st.holder(node.Address); {
		case h.incarnation != 0 && h.incarnation == node.Incarnation, time.Now().Before(h.due):
		case h.sent:
			st.call(h, rpc.Staged, &st.blob.id)
		default:
			st.call(h, rpc.Stage, st.blob)
		}
	}
}

func (st *stager) call(h *stagedAt, kind rpc.Kind, request wire.Message) {
	// Every call must have room for its reply, so a full list starts afresh.
	if len(st.calls) == maxStageCalls {
		st.RPC.Forget(st.calls...)
		st.calls, st.replies = nil, make(chan rpc.Reply, maxStageCalls)
	}
	h.sent, h.due = true, time.Now().Add(stageTimeout)
	st.calls = append(st.calls, st.RPC.Go(h.address, kind, request, st.replies))
}

func (st *stager) hear(reply rpc.Reply) {
	var a ack
	switch h, err := st.holder(reply.From), reply.Into(&a); {
	case err == nil:
		h.incarnation = a.incarnation
	case errors.Is(err, rpc.ErrUnreachable), errors.Is(err, errNotStaged):
		h.sent, h.due = false, time.Time{}
	default: // it has refused the blob, and is left in peace for a while
		h.sent = false
	}
}

func (st *stager) incarnations() (incarnations []uint64) {
	for _, h := range st.holders {
		if h.incarnation != 0 {
			incarnations = append(incarnations, h.incarnation)
		}
	}
	return incarnations
}
