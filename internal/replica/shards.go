package replica

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/packed"
)

// A Head is a subject's version as of a position.
type Head struct {
	Version, AsOf readgate.Position

	// The rest is set only by Store.Head.
	By string // the session that made the version
	// Own is set if By is the asker, and made it after the asking commit arrived. Before
	// is then the last version of which that is not so, and Existed says whether it had content.
	Own     bool
	Before  readgate.Position
	Existed bool
	// OwnWrites are then the versions after Before, oldest first.
	OwnWrites []readgate.Position
}

// Fields implements wire.Message.
func (h *Head) Fields(c *wire.Codec) {
	wire.Int(c, &h.Version)
	wire.Int(c, &h.AsOf)
	c.String(&h.By)
	c.Bool(&h.Own)
	wire.Int(c, &h.Before)
	c.Bool(&h.Existed)
	wire.Ints(c, &h.OwnWrites)
}

// An Asker is the commit on whose behalf a Head is looked up.
type Asker struct {
	Session string
	Arrival readgate.Position
}

// Stranger is an asker that has written nothing, so a lookup on its behalf excuses no change.
var Stranger = Asker{Arrival: math.MaxInt64}

// LocalHead returns a shard's version, if this node has an up-to-date replica of it.
func (s *Store) LocalHead(shard readgate.ID) (h Head, ok bool) {
	r := s.local(shard, 0)
	if r == nil || s.lagging() {
		return Head{}, false
	}
	err := r.with(func() {
		h.Version = r.head(shard).version
		h.AsOf = r.asOf(h.Version)
	})
	return h, err == nil
}

// asOf returns a position at which a version that was just looked up is current.
// The lock has been held since, so position has not passed a later write.
func (r *replica) asOf(version readgate.Position) readgate.Position {
	return max(version, r.position())
}

// Head returns a subject's version and who made it, as of atLeast or later. A
// listing's version is the last create or delete that the asking session did not make.
func (s *Store) Head(ctx context.Context, subject readgate.Subject, asking Asker, atLeast readgate.Position) (*Head, error) {
	id := subject.ID()
	return ask[Head](ctx, s, rpc.Heads, &headQuery{s.target(id, atLeast), id, subject.Listing, asking})
}

// HeadOf is Head for a shard whose name may not be known.
func (s *Store) HeadOf(ctx context.Context, shard readgate.ID, asking Asker, atLeast readgate.Position) (*Head, error) {
	return ask[Head](ctx, s, rpc.Heads, &headQuery{s.target(shard, atLeast), shard, false, asking})
}

type headQuery struct {
	target
	subject readgate.ID
	listing bool
	asking  Asker
}

func (q *headQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.Array(q.subject[:])
	c.Bool(&q.listing)
	c.String(&q.asking.Session)
	wire.Int(c, &q.asking.Arrival)
}

func (q *headQuery) answer(r *replica) (*Head, error) {
	h := new(Head)
	return h, r.with(func() {
		if q.listing {
			f := r.folder(q.subject)
			t := f.last
			if t.session == q.asking.Session {
				t = f.other
			}
			*h = Head{Version: t.at, AsOf: r.asOf(f.last.at), By: t.session}
			return
		}
		var rev Revision
		current := r.head(q.subject)
		if h.Version, current.sought = current.version, true; h.Version != 0 {
			r.revision(q.subject, current, h.Version, &rev)
		}
		h.AsOf, h.By = r.asOf(h.Version), rev.Session
		if h.By == q.asking.Session && h.Version > q.asking.Arrival {
			q.lookBehindOwnWrites(r, h)
		}
	})
}

// lookBehindOwnWrites fills in what rule 12 needs, unless the history and the lineage are both too short to tell.
// History is trimmed from its old end, so the versions that are kept have no gaps.
func (q *headQuery) lookBehindOwnWrites(r *replica, h *Head) {
	h.OwnWrites = []readgate.Position{h.Version}
	r.revisionsBefore(q.subject, r.head(q.subject), h.Version, func(version readgate.Position, value []byte) bool {
		var rev Revision
		if r.decode(value, &rev) && (rev.Session != q.asking.Session || version <= q.asking.Arrival) {
			h.Own, h.Before, h.Existed = true, version, rev.Form != event.Deleted
		} else {
			h.OwnWrites = append(h.OwnWrites, version)
		}
		return !h.Own
	})
	h.Own = h.Own || r.lineage.lookBehind(q.subject, q.asking, h)
	slices.Reverse(h.OwnWrites)
	if !h.Own { // the asker created the shard, unless an earlier version has been trimmed
		h.Own = r.trimmed.Position <= q.asking.Arrival
	}
}

// Content is what a gateway needs to build one version of a shard.
type Content struct {
	Version, AsOf readgate.Position
	// Revision describes the version. It is zero if the shard never existed, or
	// if the version is the one that the gateway has.
	Revision Revision
	// Deltas, applied in order, give the content: to Base if Whole, and otherwise
	// to the version that the gateway has.
	Whole  bool
	Base   []byte
	Deltas [][]byte
	// WithheldBytes is about the memory that building it takes, if Base and Deltas are left out because of MaxBytes.
	WithheldBytes int
}

// Fields implements wire.Message.
func (t *Content) Fields(c *wire.Codec) {
	wire.Int(c, &t.Version)
	wire.Int(c, &t.AsOf)
	t.Revision.Fields(c)
	c.Bool(&t.Whole)
	c.Bytes(&t.Base)
	for i := range wire.Len(c, &t.Deltas) {
		c.Bytes(&t.Deltas[i])
	}
	wire.Int(c, &t.WithheldBytes)
}

// A ContentRequest asks for a version of a shard.
type ContentRequest struct {
	Shard readgate.ID
	// Have is a version whose content the gateway has, or 0.
	Have readgate.Position
	// Want is the version to build. If it is 0, that is the current one as of AtLeast or later.
	Want, AtLeast readgate.Position
	// MaxBytes, unless it is 0, is the size of the largest content to build, and of the largest blob to read and send.
	MaxBytes int
	// Room is for LocalContent. If it is not nil, the answer is made in it, and the call
	// fails with blob.ErrWouldWait rather than go to the disk for a blob or a delta.
	Room *Room
}

// A Room is the memory for one answer of LocalContent, which is good until the room is used again.
type Room struct {
	content        Content
	blob, unpacked []byte
}

// newContent returns an empty answer, and the buffer for its blob if there is a room.
func (r *Room) newContent() (*Content, *[]byte) {
	if r == nil {
		return new(Content), nil
	}
	r.content = Content{Deltas: r.content.Deltas[:0]}
	return &r.content, &r.blob
}

// unpack returns the content of a blob, given its size. It lies in the room, if there is one.
func (r *Room) unpack(data []byte, contentBytes int) ([]byte, error) {
	if len(data) >= contentBytes {
		return data, nil
	}
	if r == nil {
		r = new(Room)
	}
	//sim:probe blob unpacked for a read
	r.unpacked = slices.Grow(r.unpacked[:0], contentBytes)[:contentBytes]
	return r.unpacked, packed.Unpack(r.unpacked, data)
}

// Content returns the parts of a version. It fails with ErrGone if the shard's
// history does not have the one wanted.
func (s *Store) Content(ctx context.Context, request ContentRequest) (*Content, error) {
	return ask[Content](ctx, s, rpc.Revisions, &contentQuery{s.target(request.Shard, max(request.Want, request.AtLeast)), request})
}

// LocalContent is Content from this node's replica, if that can answer at once.
func (s *Store) LocalContent(request ContentRequest) (*Content, error) {
	r := s.local(request.Shard, max(request.Want, request.AtLeast))
	if r == nil {
		return nil, route.ErrBehind
	}
	return (&contentQuery{ContentRequest: request}).answer(r)
}

type contentQuery struct {
	target
	ContentRequest
}

func (q *contentQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.Array(q.Shard[:])
	wire.Int(c, &q.Have)
	wire.Int(c, &q.Want)
	wire.Int(c, &q.MaxBytes)
}

func (q *contentQuery) answer(r *replica) (*Content, error) {
	t, buffer := q.Room.newContent()
	found := true
	var version, start readgate.Position
	var rev outline
	var bad error
	// walk goes back to the version that the gateway has or to the start of the chain,
	// for as long as read finds the next.
	walk := func(read func() []byte) {
		for ; version != q.Have && version != 0 && !t.Whole && t.WithheldBytes == 0 && bad == nil; version = rev.Base {
			encoded := read()
			if found = encoded != nil; !found {
				return
			}
			start, bad = version, rev.readStored(encoded)
			if version == t.Version && bad == nil {
				bad = wire.Unmarshal(encoded, &t.Revision)
				t.Revision.Data = nil
				if q.MaxBytes > 0 && rev.Bytes > q.MaxBytes && rev.Form != event.Inline {
					t.WithheldBytes = rev.Bytes
				}
			}
			if t.Whole = rev.Form != event.Delta; !t.Whole {
				t.Deltas = append(t.Deltas, rev.Data)
			}
		}
	}
	err := r.with(func() {
		h := r.head(q.Shard)
		if t.Version, t.AsOf = q.Want, q.Want; q.Want == 0 || q.Want == h.version {
			t.Version, t.AsOf = h.version, r.asOf(h.version)
		}
		version, h.sought = t.Version, true
		walk(func() []byte { return h.revision(version) })
	})
	if err == nil && !found && q.Room != nil {
		err = blob.ErrWouldWait
	}
	if err == nil && !found {
		walk(func() (encoded []byte) {
			encoded, err = r.storedRevision(q.Shard, version)
			return encoded
		})
	}
	if bad != nil {
		err = r.with(func() { r.checkDecoded(bad) })
	}
	slices.Reverse(t.Deltas)
	switch {
	case q.Want != 0 && r.purged.covers(q.Shard, q.Want): // last, since it may have been erased during the walk
		err = ErrGone
	case err != nil:
	case !found:
		err = ErrGone
	case t.WithheldBytes > 0:
		t.Deltas = nil
	case t.Whole && rev.Form == event.Staged && q.MaxBytes > 0 && rev.Bytes > q.MaxBytes:
		t.WithheldBytes, t.Deltas = rev.Bytes, nil
	case t.Whole && rev.Form == event.Staged:
		if t.Base, err = r.blob(rev.Blob, start, buffer); err == nil {
			t.Base, err = q.Room.unpack(t.Base, rev.Bytes)
		}
	case t.Whole:
		t.Base = rev.Data
	}
	return t, err
}

// blob reads the blob of the chain that starts at a version. It fails with route.ErrBehind if that is still to be fetched.
func (r *replica) blob(id blob.ID, start readgate.Position, buffer *[]byte) (data []byte, err error) {
	if buffer != nil {
		data, err = r.store.blobs.GetCached(id, buffer)
	} else {
		data, err = r.store.blobs.Get(id)
	}
	if !errors.Is(err, blob.ErrNotFound) {
		return data, err
	}
	gone := false
	_ = r.with(func() { // a replica that has gone cannot tell
		gone = !r.promises(id.Shard, start) && !r.mayLack(id) && !r.has(id) // it may just have come
	})
	if gone {
		return nil, ErrGone
	}
	return nil, route.ErrBehind
}

// maxHistory is the most versions that History returns.
const maxHistory = 10_000

// History returns up to limit of the versions of a shard that one replica has kept, newest first.
func (s *Store) History(ctx context.Context, shard readgate.ID, atLeast readgate.Position, limit int) ([]readgate.Change, error) {
	h, err := ask[history](ctx, s, rpc.History, &historyQuery{s.target(shard, atLeast), shard, limit})
	if err != nil {
		return nil, err
	}
	return *h, nil
}

type historyQuery struct {
	target
	shard readgate.ID
	limit int
}

func (q *historyQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.Array(q.shard[:])
	wire.Int(c, &q.limit)
}

func (q *historyQuery) answer(r *replica) (*history, error) {
	var latest readgate.Position
	var only bool
	if err := r.with(func() { latest, only = r.head(q.shard).version, r.head(q.shard).only }); err != nil {
		return nil, err
	}
	var h history
	err := r.walkBack(q.shard, latest+1, func(version readgate.Position, encoded []byte) bool {
		var rev Revision
		if !r.decode(encoded, &rev) {
			return false
		}
		h = append(h, readgate.Change{
			Version: version, Session: rev.Session, Time: time.UnixMilli(rev.WallMillis),
			Bytes: rev.Bytes, Deleted: rev.Form == event.Deleted, Only: only, Erased: rev.Form != event.Deleted && r.purged.covers(q.shard, version),
		})
		return len(h) < min(q.limit, maxHistory)
	})
	return &h, err
}

type history []readgate.Change

func (h *history) Fields(c *wire.Codec) {
	for i := range wire.Len(c, (*[]readgate.Change)(h)) {
		change := &(*h)[i]
		millis := change.Time.UnixMilli()
		wire.Int(c, &change.Version)
		c.String(&change.Session)
		wire.Int(c, &millis)
		wire.Int(c, &change.Bytes)
		c.Bool(&change.Deleted)
		c.Bool(&change.Only)
		change.Time = time.UnixMilli(millis)
	}
	if c.Added(1, slices.ContainsFunc(*h, func(change readgate.Change) bool { return change.Erased })) {
		for i := range *h {
			c.Bool(&(*h)[i].Erased)
		}
	}
}
