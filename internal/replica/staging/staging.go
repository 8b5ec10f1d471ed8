// Package staging moves blobs between nodes: to a shard's replicas before a commit names
// them, and to a replica that has missed one. It also lists those that no commit may have named.
//
// A blob is a whole body that is too large for the log. The log has only its name, and so cannot
// rebuild it. A blob is never changed, and its name has the log time at which its commit began.
//
// # Invariants
//
//  1. A commit is accepted only if a majority of its shard's replicas have each of its blobs on
//     disk. While the partition moves, that is a majority of both the old and the new replicas.
//  2. An acknowledgement counts only if the map still has the incarnation that gave it. The
//     leader checks this and the majority in the step in which it places the commit.
//  3. No commit is accepted later than timing.CommitLifetime after it began.
//  4. A replica deletes a blob that no revision names only once it has applied the log past that time.
//
// # Why the simpler ways fail
//
// The gateway could count acknowledgements by itself. But a node may acknowledge, and come back
// on an empty disk before the commit is placed. It would catch up with a log that does not name the
// blob yet, and report that it is whole. The partition may also have moved to other nodes by then.
//
// The gateway could delete the blobs of a commit that has failed. But it may die first, and after a
// lost answer it does not know whether the commit failed. So it deletes nothing, and each replica
// finds the orphans by itself.
//
// A replica could delete an orphan after some time by its own clock. But it may be paused or cut
// off, and have yet to apply the commit that names the blob. Log time passes only as it applies the log.
package staging

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/arena"
	"readgate/internal/storage/blob"
)

// ErrNoBlob means that the nodes which were asked for a blob have all said that they lack it.
const ErrNoBlob rpc.Error = "the blob is not here"

const (
	errLowDisk   rpc.Error = "the disk is nearly full"
	errNotStaged rpc.Error = "the blob has not come"
)

// A NoRoomError says that a blob has no majority without some nodes, whose disks are nearly full.
type NoRoomError struct{ Nodes []cluster.NodeID }

func (e *NoRoomError) Error() string {
	return fmt.Sprintf("the disks of the nodes %v are nearly full", e.Nodes)
}

// awaitRoomFor is how long a blob waits for such nodes, since a compaction can fill a disk for a moment.
const awaitRoomFor = 2 * time.Second

// stageTimeout is how long the holders have before they are asked whether a blob has reached them.
const stageTimeout = 8 * timing.MinHedge

// Config is what a Stager needs.
type Config struct {
	Self      cluster.Node
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	Blobs     *blob.Store
	// Arrived is called with each blob that a gateway sends, before it is stored. The bytes are only lent.
	// It returns a copy, which is released once that has been written.
	Arrived func(blob.ID, []byte) arena.Body
	// Stored is called whenever a blob has reached this node's disk.
	Stored func()
}

// A Stager sends blobs to other nodes, and stores those that are sent to its own.
type Stager struct {
	Config
	Orphans Orphans
	Space
}

// A Blob is one on its way between nodes.
type Blob struct {
	id   blob.ID
	data []byte
}

// Fields implements wire.Message.
func (s *Blob) Fields(c *wire.Codec) {
	s.id.Fields(c)
	c.Bytes(&s.data)
}

// An ack acknowledges a blob, in one incarnation of a node.
type ack struct{ incarnation uint64 }

func (a *ack) Fields(c *wire.Codec) { wire.Int(c, &a.incarnation) }

// New registers the stager's handlers.
func New(cfg Config) *Stager {
	s := &Stager{Config: cfg}
	rpc.OnCallAsync(s.RPC, rpc.Stage, func(b *Blob, answer func(wire.Message, error)) {
		body := s.Arrived(b.id, b.data)
		b.data = body.Content
		s.put(b, func(err error) {
			body.Release()
			answer(&ack{s.Self.Incarnation}, err)
		})
	})
	rpc.OnCallAsync(s.RPC, rpc.Staged, func(id *blob.ID, answer func(wire.Message, error)) {
		if !s.Blobs.Await(*id, func(err error) { answer(&ack{s.Self.Incarnation}, err) }) {
			answer(nil, errNotStaged)
		}
	})
	rpc.OnCall(s.RPC, rpc.Blob, s.serveFetch)
	return s
}

// put stores a blob on this node, as an orphan until a revision names it.
func (s *Stager) put(b *Blob, done func(error)) {
	if s.LowDisk() && !b.id.Vital() || b.id.OfTrash() && s.tight.Load() { // so the trash leaves room for agents' writes
		done(errLowDisk)
		return
	}
	id := b.id
	s.Blobs.Put(id, b.data, func(err error) {
		if err == nil {
			s.Orphans.Suspect(id)
			s.Stored()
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
func (s *Stager) Stage(ctx context.Context, id blob.ID, data []byte) ([]uint64, error) {
	st := &upload{
		Stager: s, partition: s.Directory.Map().PartitionOf(id.Shard), blob: &Blob{id, data},
		replies: make(chan rpc.Reply, maxStageCalls),
	}
	defer func() { s.RPC.Forget(st.calls...) }()
	review := time.NewTicker(timing.MinHedge)
	defer review.Stop()
	began := time.Now()
	for st.askHolders(); ; {
		select {
		case reply := <-st.replies:
			st.hear(reply)
		case <-review.C:
			if err := st.lacksRoom(); err != nil && time.Since(began) >= awaitRoomFor {
				return nil, err
			}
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

// An upload is one blob on its way to its holders.
type upload struct {
	*Stager
	partition int
	blob      *Blob
	holders   []stagedAt
	replies   chan rpc.Reply
	calls     []uint64
}

// stagedAt is how far one holder has come.
type stagedAt struct {
	address     string
	sent        bool      // the blob may be on its way there, or there
	full        bool      // its last answer was that it has no room
	due         time.Time // for the next call
	incarnation uint64    // in which the holder acknowledged it, or 0
}

func (st *upload) holder(address string) *stagedAt {
	i := slices.IndexFunc(st.holders, func(h stagedAt) bool { return h.address == address })
	if i < 0 {
		i, st.holders = len(st.holders), append(st.holders, stagedAt{address: address})
	}
	return &st.holders[i]
}

// askHolders sends the blob to those that lack it, and asks those that have long been silent.
func (st *upload) askHolders() {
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

func (st *upload) call(h *stagedAt, kind rpc.Kind, request wire.Message) {
	// Every call must have room for its reply, so a full list starts afresh.
	if len(st.calls) == maxStageCalls {
		st.RPC.Forget(st.calls...)
		st.calls, st.replies = nil, make(chan rpc.Reply, maxStageCalls)
	}
	h.sent, h.due = true, time.Now().Add(stageTimeout)
	st.calls = append(st.calls, st.RPC.Go(h.address, kind, request, st.replies))
}

func (st *upload) hear(reply rpc.Reply) {
	var a ack
	h, err := st.holder(reply.From), reply.Into(&a)
	switch h.full = errors.Is(err, errLowDisk); {
	case err == nil:
		h.incarnation = a.incarnation
	case errors.Is(err, rpc.ErrUnreachable), errors.Is(err, errNotStaged):
		h.sent, h.due = false, time.Time{}
	default: // it has refused the blob, and is left in peace for a while
		h.sent = false
	}
}

// lacksRoom fails if the holders that have not refused the blob for want of room are too few.
func (st *upload) lacksRoom() error {
	m := st.Directory.Map()
	var full []cluster.NodeID
	var others []uint64
	for _, id := range m.Partitions[st.partition].Holders() {
		if node := m.Node(id); st.holder(node.Address).full {
			full = append(full, id)
		} else {
			others = append(others, node.Incarnation)
		}
	}
	if full == nil || m.Quorum(st.partition, others) {
		return nil
	}
	slices.Sort(full)
	return &NoRoomError{full}
}

func (st *upload) incarnations() (incarnations []uint64) {
	for _, h := range st.holders {
		if h.incarnation != 0 {
			incarnations = append(incarnations, h.incarnation)
		}
	}
	return incarnations
}
