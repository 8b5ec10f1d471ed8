package maker

// A write may ask for the version that it replaces to go to the trash. Its commit then has one more write, of a system shard; see package trash.
// That needs no claim of its own: the sequencer checks that the version is still current, and so that its entry does not exist yet.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/core/event"
	"readgate/internal/replica"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/trash"
)

// fillTrash stages the entries that the writes lack.
func (m *Maker) fillTrash(ctx context.Context) error {
	var lacking []*write
	total := 0
	for i := range m.writes {
		if w := &m.writes[i]; w.Trash != readgate.NoTrash && w.base.Exists {
			if total += w.base.Size(); w.trashed == nil {
				lacking = append(lacking, w)
			}
		}
	}
	if lacking == nil {
		return nil
	}
	m.bill.trash = 2 * total
	if err := m.pay(ctx); err != nil {
		return err
	}
	m.BeforeWaiting()
	return parallel.Each(lacking, func(w *write) (err error) {
		if w.trashed, err = m.stageTrash(ctx, w); errors.Is(err, replica.ErrGone) {
			err = m.Overtake(ctx, m.Facts.Targets[w.index].Subject)
		}
		return err
	})
}

// stageTrash stores a write's base as an entry's blob, however small it is, so that every disk can refuse it.
func (m *Maker) stageTrash(ctx context.Context, w *write) (*Version, error) {
	doc, err := m.fetchForTrash(ctx, m.subject(w).ID, w.base.Version)
	if err != nil || !doc.Exists {
		return nil, err
	}
	name := trash.ID{Shard: w.Shard, Version: w.base.Version}.Name()
	label := trash.Label{
		By: readgate.ShowSession(m.Intent.Session), Time: time.Now(), LogTime: m.Born, UntilPurged: w.Trash == readgate.TrashUntilPurged, ContentType: doc.ContentType,
	}
	if !readgate.IsSystemSession(m.Intent.Session) {
		if refusal := m.node.TrashShares.Admit(label.Session(), len(doc.Content)); refusal != nil {
			return nil, refusal
		}
	}
	v := &Version{Shard: readgate.ShardID(name), Content: doc.Content, Revision: event.Revision{
		Shard: name, Session: m.Intent.Session, ContentType: label.String(), Form: event.Inline, Bytes: len(doc.Content), Checksum: xxh3.Hash(doc.Content),
	}}
	if len(doc.Content) == 0 {
		return v, nil
	}
	v.Revision.Form, v.Revision.Blob = event.Staged, event.BlobID{Shard: v.Shard, Born: m.Born, Nonce: event.NewTrashNonce(rand.Uint64())}
	err = m.node.stage(ctx, v)
	if full, is := errors.AsType[*staging.NoRoomError](err); is {
		return nil, &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
			"Nothing was changed, because the disks of the nodes %v have no room to keep %q in the trash: "+
				"have an operator make room, as with readgate trash purge or readgate rm --no-trash, and then send the same request again.", full.Nodes, w.Shard)}
	} else if err != nil {
		return nil, err
	}
	v.Content = nil
	return v, nil
}

// fetchForTrash returns a version. If every node has lost it there is nothing to keep, and an operator, who must be able to replace it, gets one that does not exist.
func (m *Maker) fetchForTrash(ctx context.Context, shard readgate.ID, version readgate.Position) (readgate.Document, error) {
	const askAllAfter = 2 * time.Second
	if m.forced() {
		briefly, cancel := context.WithTimeout(ctx, askAllAfter)
		defer cancel()
		doc, err := m.node.Cache.Fetch(briefly, shard, version)
		if err == nil {
			return doc, nil
		}
		if lost, awaited := m.node.Partitions.BodyIsLost(ctx, shard, version); lost {
			return doc, nil
		} else if len(awaited) > 0 {
			return doc, &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
				"Nothing was changed, because the content must go to the trash, and only the nodes %v may have it, which are down: start them. "+
					"For each that is lost for good, run readgate cluster give-up-versions NODE. Or do without the content, by readgate rm --no-trash.", awaited)}
		}
	}
	return m.node.Cache.Fetch(ctx, shard, version)
}
