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

// Config is what a Stager needs.
type Config struct {
	Self      cluster.Node
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	Blobs     *blob.Store
	// Arrived is called with each blob that a gateway sends, before it is stored. The bytes are only lent.
	// It returns a copy, which is released once that has been written. The blob is packed if its content has more bytes.
	Arrived func(id blob.ID, data []byte, contentBytes int) arena.Body
	// Stored is called whenever a blob has reached this node's disk.
	Stored func()
	// Staged is called first, for a blob that has come from a commit.
	Staged func(blob.ID)
	// GiveWay begins each answer to a node that lacks blobs, and returns the function that ends it.
	GiveWay func(context.Context) (done func())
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

// A stagedBlob is one on its way from a gateway.
type stagedBlob struct {
	Blob
	// unpackedBytes is 0 unless it is packed, which needs version 9.
	unpackedBytes int
}

func (s *stagedBlob) Fields(c *wire.Codec) {
	if s.Blob.Fields(c); c.Added(1, s.unpackedBytes != 0) {
		wire.Int(c, &s.unpackedBytes)
	}
}

// An ack acknowledges a blob, in one incarnation of a node.
type ack struct{ incarnation uint64 }

func (a *ack) Fields(c *wire.Codec) { wire.Int(c, &a.incarnation) }

// New registers the stager's handlers.
func New(cfg Config) *Stager {
	s := &Stager{Config: cfg}
	rpc.OnCallAsync(s.RPC, rpc.Stage, func(b *stagedBlob, answer func(wire.Message, error)) {
		body := s.Arrived(b.id, b.data, max(b.unpackedBytes, len(b.data)))
		b.data = body.Content
		s.put(&b.Blob, func(err error) {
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
			s.Staged(id)
			s.Stored()
		}
		done(err)
	})
}
