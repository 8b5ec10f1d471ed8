package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A key is spent once it has had an outcome. A backup takes the tombstones of
// spent keys, so that the restored cluster refuses to run them again.

// spentPageKeys bounds what a page reads of each table, under the replica's lock.
const spentPageKeys = 2048

// A SpentPage is some of a partition's spent keys, perhaps none.
type SpentPage struct {
	event.Spent
	PageEnd
}

// Fields implements wire.Message.
func (p *SpentPage) Fields(c *wire.Codec) {
	p.Spent.Fields(c)
	p.PageEnd.Fields(c)
}

// Spent returns a page of the keys that clients have spent: all up to atLeast,
// and perhaps some later.
func (s *Store) Spent(ctx context.Context, cursor Cursor, atLeast readgate.Position) (*SpentPage, error) {
	return ask[SpentPage](ctx, s, rpc.Spent, &spentQuery{cursor.query(atLeast)})
}

type spentQuery struct{ pageQuery }

// answer takes the same range from both tables under one lock, since a key moves
// from one to the other when it expires. A key may be on two pages.
func (q *spentQuery) answer(r *replica) (*SpentPage, error) {
	page := new(SpentPage)
	return page, r.with(func() {
		r.catchUpAll()
		for _, t := range []table{outcomes, expiredKeys} {
			read := 0
			r.scan(r.reader(), r.key(t, q.from[:]...), r.key(t+1), func(key, value []byte) bool {
				id := readgate.ID(key[2:])
				if page.More && bytes.Compare(id[:], page.Next[:]) >= 0 {
					return false
				}
				if read++; read > spentPageKeys {
					page.More, page.Next = true, id
					return false
				}
				var held heldOutcome
				var outcome event.Outcome
				if t == expiredKeys || r.decode(value, &held) && r.decode(held.outcome, &outcome) && !outcome.Internal {
					page.Keys = append(page.Keys, id)
				}
				return true
			})
		}
	})
}

// Spend marks keys of one partition as expired, through the log.
func (s *Store) Spend(ctx context.Context, partition int, keys []readgate.ID) error {
	answer, err := s.Sequencer.Submit(ctx, opFor(partition, event.KindSpent, &event.Spent{Keys: keys}), nil)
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
	r.noteUnlistedKeys()
	var spent event.Spent
	if r.decode(e.Body, &spent) {
		for _, key := range spent.Keys {
			r.setTombstone(expiredKeys, key)
		}
	}
}
