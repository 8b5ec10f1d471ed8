package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/packed"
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

// maxStageCalls bounds the calls that one blob has unanswered.
const maxStageCalls = 32

// An upload is one blob on its way to its holders. It has no goroutine: replies and a timer drive it.
//
// A holder that is slow to answer is most likely busy, and sending it the blob again would
// make it busier. So it is only asked whether it has the blob. That question follows the blob
// on the same lane, and the blob is sent again only if the answer is no.
type upload struct {
	*Stager
	ctx       context.Context
	partition int
	blob      stagedBlob
	room      *[]byte // from packingRooms, if the blob is packed
	began     time.Time

	mu      sync.Mutex
	then    func(incarnations []uint64, err error) // nil once it has been called
	holders []stagedAt
	review  *time.Timer
	failure error
	// calling is set while askHolders makes calls. It does not hold mu then, since a reply may come on its own goroutine.
	// The upload does not end meanwhile, as the calls read the blob.
	calling bool
	calls   []uint64 // whoever has set calling owns them
}

// stagedAt is how far one holder has come.
type stagedAt struct {
	address     string
	sent        bool      // the blob may be on its way there, or there
	full        bool      // its last answer was that it has no room
	due         time.Time // for the next call
	incarnation uint64    // in which the holder acknowledged it, or 0
}

// packingRooms are the memory for packed blobs. One that has grown past maxRoomBytes is not kept.
var packingRooms = sync.Pool{New: func() any { return new([]byte) }}

const maxRoomBytes = 256 << 10

// Start puts a version's content on the disks of a majority of its shard's replicas. The rest get it too, unless
// they are down; they fetch it when they find it missing. It does not block.
//
// It calls then exactly once, on any goroutine and perhaps before it returns, with the incarnations that have acknowledged
// the blob. That must not block, and data must not change until then. The end of ctx is noticed within timing.MinHedge.
func (s *Stager) Start(ctx context.Context, id blob.ID, data []byte, then func(incarnations []uint64, err error)) {
	u := s.newUpload(ctx, id, data)
	u.then = then
	u.pack().askHolders()
}

// Stage is Start for a caller that waits.
func (s *Stager) Stage(ctx context.Context, id blob.ID, data []byte) (incarnations []uint64, err error) {
	return s.newUpload(ctx, id, data).pack().wait()
}

// StageAsIs is Stage for a blob that is no version's content. It is never packed, since its reader does not know its size.
func (s *Stager) StageAsIs(ctx context.Context, id blob.ID, data []byte) (incarnations []uint64, err error) {
	return s.newUpload(ctx, id, data).wait()
}

func (s *Stager) newUpload(ctx context.Context, id blob.ID, data []byte) *upload {
	return &upload{Stager: s, ctx: ctx, partition: s.Directory.Map().PartitionOf(id.Shard), blob: stagedBlob{Blob: Blob{id, data}}, began: time.Now()}
}

// pack packs the blob of an upload that has not begun, if that is worthwhile.
func (u *upload) pack() *upload {
	room, ok := packingRooms.Get().(*[]byte), false
	if *room, ok = packed.Append((*room)[:0], u.blob.data); !ok {
		packingRooms.Put(room)
		return u
	}
	//sim:probe blob packed
	u.room, u.blob.data, u.blob.unpackedBytes = room, *room, len(u.blob.data)
	return u
}

// wait makes the upload, for a caller that waits.
func (u *upload) wait() (incarnations []uint64, err error) {
	done := make(chan struct{})
	u.then = func(acknowledged []uint64, failure error) {
		incarnations, err = acknowledged, failure
		close(done)
	}
	u.askHolders()
	select {
	case <-done:
	case <-u.ctx.Done():
		u.update(func() { u.failure = u.ctx.Err() })
		<-done
	}
	return incarnations, err
}

// update changes an upload that is under way, and ends it if it has a majority or has failed.
func (u *upload) update(change func()) {
	u.mu.Lock()
	then := u.then
	if then == nil {
		u.mu.Unlock()
		return
	}
	change()
	incarnations, err := u.incarnations(), u.failure
	if u.calling || err == nil && !u.Directory.Map().Quorum(u.partition, incarnations) {
		u.mu.Unlock()
		return
	}
	if u.then = nil; u.review != nil {
		u.review.Stop()
	}
	u.mu.Unlock()
	if u.room != nil && cap(*u.room) <= maxRoomBytes {
		packingRooms.Put(u.room)
	}
	if u.RPC.Forget(u.calls...); err != nil {
		incarnations = nil
	}
	then(incarnations, err)
}

// askHolders sends the blob to those that lack it, and asks those that have long been silent. It repeats until the upload ends.
func (u *upload) askHolders() {
	var due []stagedAt
	calling := false
	u.update(func() {
		if u.failure = cmp.Or(u.failure, u.ctx.Err()); u.failure == nil && time.Since(u.began) >= awaitRoomFor {
			u.failure = u.lacksRoom()
		}
		if calling = u.failure == nil; calling {
			u.calling, due = true, u.takeDue()
		}
	})
	if !calling {
		return
	}
	if len(u.calls)+len(due) > maxStageCalls {
		u.RPC.Forget(u.calls...)
		u.calls = nil
	}
	for _, h := range due {
		kind, request := rpc.Stage, wire.Message(&u.blob)
		if h.sent {
			kind, request = rpc.Staged, &u.blob.id
		}
		u.calls = append(u.calls, u.RPC.Then(h.address, kind, request, u.hear))
	}
	u.update(func() { u.calling, u.review = false, time.AfterFunc(timing.MinHedge, u.askHolders) })
}

// hear takes in a holder's reply.
func (u *upload) hear(reply rpc.Reply) {
	var a ack
	err := reply.Into(&a)
	u.update(func() {
		h := u.holder(reply.From)
		switch h.full = errors.Is(err, errLowDisk); {
		case err == nil:
			h.incarnation = a.incarnation
		case errors.Is(err, rpc.ErrUnreachable), errors.Is(err, errNotStaged):
			h.sent, h.due = false, time.Time{}
		default: // it has refused the blob, and is left in peace for a while
			h.sent = false
		}
	})
}

// takeDue returns the holders to call now, as they stood, and notes those calls. It and the methods below it require mu.
func (u *upload) takeDue() []stagedAt {
	m, now := u.Directory.Map(), time.Now()
	holders := m.Partitions[u.partition].Holders()
	due := make([]stagedAt, 0, len(holders))
	u.holders = slices.Grow(u.holders, max(0, len(holders)-len(u.holders)))
	for _, id := range holders {
		node := m.Node(id)
		if h := u.holder(node.Address); (h.incarnation == 0 || h.incarnation != node.Incarnation) && !now.Before(h.due) {
			due = append(due, *h)
			h.sent, h.due = true, now.Add(stageTimeout)
		}
	}
	return due
}

func (u *upload) holder(address string) *stagedAt {
	i := slices.IndexFunc(u.holders, func(h stagedAt) bool { return h.address == address })
	if i < 0 {
		i, u.holders = len(u.holders), append(u.holders, stagedAt{address: address})
	}
	return &u.holders[i]
}

// lacksRoom fails if the holders that have not refused the blob for want of room are too few.
func (u *upload) lacksRoom() error {
	m := u.Directory.Map()
	var full []cluster.NodeID
	var others []uint64
	for _, id := range m.Partitions[u.partition].Holders() {
		if node := m.Node(id); u.holder(node.Address).full {
			full = append(full, id)
		} else {
			others = append(others, node.Incarnation)
		}
	}
	if full == nil || m.Quorum(u.partition, others) {
		return nil
	}
	slices.Sort(full)
	return &NoRoomError{full}
}

func (u *upload) incarnations() (incarnations []uint64) {
	for _, h := range u.holders {
		if h.incarnation != 0 {
			incarnations = append(incarnations, h.incarnation)
		}
	}
	return incarnations
}
