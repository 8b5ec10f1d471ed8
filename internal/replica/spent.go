package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/tombstone"
)

// A key is spent once it has had an outcome. A backup takes the tombstones of
// spent keys, so that the restored cluster refuses to run them again.

// spentPageMarks is about how many tombstones a page looks at. A restore puts each page in the log as one event.
const spentPageMarks = 8192

// A SpentPage is some of a partition's spent keys, perhaps none.
type SpentPage struct {
	PageEnd
	event.Spent
}

// Fields implements wire.Message.
func (p *SpentPage) Fields(c *wire.Codec) {
	p.PageEnd.Fields(c)
	p.Spent.Fields(c)
}

// Spent returns a page of the keys that clients have spent: all up to atLeast,
// and perhaps some later. Retired epochs stand for theirs.
func (s *Store) Spent(ctx context.Context, cursor Cursor, atLeast readgate.Position) (*SpentPage, error) {
	return ask[SpentPage](ctx, s, rpc.Spent, &spentQuery{cursor.query(atLeast)})
}

// In a spentQuery, from is an epoch in its first half and a mark in its second.
type spentQuery struct{ pageQuery }

func (q *spentQuery) answer(r *replica) (*SpentPage, error) {
	page := new(SpentPage)
	if err := r.with(r.catchUpAll); err != nil {
		return nil, err
	}
	epoch := binary.BigEndian.Uint64(q.from[:])
	span, found := r.tombstones.From(readgate.Epoch(epoch), tombstone.Mark(binary.BigEndian.Uint64(q.from[8:])))
	if !found || epoch > math.MaxUint16 {
		page.Retired = r.tombstones.Retired() // last, so that it has any whose keys have gone while the pages were read
		page.FromBackup = true
		return page, nil
	}
	span = r.tombstones.FirstPart(span, spentPageMarks)
	marks, err := r.tombstones.Read(span)
	if err != nil {
		return nil, route.ErrNotHere
	}
	page.Epoch = span.Epoch
	for _, m := range marks {
		if m.Kind() == tombstone.UsedKey {
			page.Marks = binary.BigEndian.AppendUint64(page.Marks, uint64(m))
		}
	}
	next := uint64(span.Epoch)
	if span.Last == math.MaxUint64 {
		next++
	}
	page.More = true
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(page.Next[:0], next), uint64(span.Last+1))
	return page, nil
}

// Spend marks keys of one partition as expired, through the log.
func (s *Store) Spend(ctx context.Context, partition int, spent *event.Spent) error {
	answer, err := s.Sequencer.Submit(ctx, opFor(partition, event.KindSpent, spent), nil)
	if err == nil && answer.Status != sequencer.Placed {
		return errors.New("the log is at its budget")
	}
	return err
}

// opFor returns an operation whose one event is for a whole partition.
func opFor(partition int, kind event.Kind, body wire.Message) *sequencer.Op {
	return &sequencer.Op{Events: []event.Event{event.New(kind, ownerOf(partition), body)}}
}

// ownerOf returns the ID that stands for a whole partition; see Map.PartitionOf.
func ownerOf(partition int) (owner readgate.ID) {
	binary.BigEndian.PutUint16(owner[:], uint16(partition))
	return owner
}

func (r *replica) spend(e *event.Event) {
	var spent event.Spent
	if !r.decode(e.Body, &spent) {
		return
	}
	for _, epoch := range spent.Retired {
		r.retire(epoch, spent.FromBackup || !spent.Again && r.tombstones.IsRetired(epoch))
	}
	if spent.Count() == 0 {
		return
	}
	r.noteUnlistedKeys()
	for _, key := range spent.Keys {
		r.tombstones.Add(key, tombstone.UsedKey)
	}
	var marks tombstone.Marks
	for m := range slices.Chunk(spent.Marks, event.MarkBytes) {
		marks = append(marks, tombstone.Mark(binary.BigEndian.Uint64(m)))
	}
	r.tombstones.AddMarks(spent.Epoch, marks...)
}
