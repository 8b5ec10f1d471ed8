package gateway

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
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/replica"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/trash"
)

// A trashed is the entry that a write makes of its base.
type trashed struct {
	owner    readgate.ID
	revision event.Revision
	staged   []sequencer.Staged // the claim that its blob is stored, unless it is empty
}

// fillTrash stages the entries that the writes lack. It refuses a commit whose entries are too much.
func (c *commit) fillTrash(ctx context.Context) (*readgate.Refusal, error) {
	var lacking []*target
	total := 0
	for _, t := range c.targets {
		if t.Trash != readgate.NoTrash && t.base.Exists {
			if total += t.base.Size(); t.trashed == nil {
				lacking = append(lacking, t)
			}
		}
	}
	if lacking == nil {
		return nil, nil
	} else if total > readgate.MaxCommitBytes {
		return tooLarge("What the commit would put in the trash is over %d bytes; write fewer shards in one commit.", readgate.MaxCommitBytes), nil
	}
	c.bill.trash = 2 * total
	if err := c.pay(ctx); err != nil {
		return nil, err
	}
	c.beforeWaiting()
	return nil, forEach(lacking, func(t *target) (err error) {
		t.trashed, err = c.stageTrash(ctx, trash.ID{Shard: t.Shard, Version: t.base.Version}, trash.Label{
			By: readgate.ShowSession(c.Session), Time: time.Now(), LogTime: c.born, UntilPurged: t.Trash == readgate.TrashUntilPurged,
		}, author{c.Session, c.born, c.Forced})
		if errors.Is(err, replica.ErrGone) {
			err = c.overtake(ctx, t.subject)
		}
		return err
	})
}

// stageTrash stores a version's content as an entry's blob, however small it is, so that every disk can refuse it.
func (g *Gateway) stageTrash(ctx context.Context, id trash.ID, label trash.Label, by author) (*trashed, error) {
	doc, err := g.fetchForTrash(ctx, readgate.ShardID(id.Shard), id.Version, by.forced)
	if err != nil || !doc.Exists {
		return nil, err
	}
	label.ContentType = doc.ContentType
	owner := readgate.ShardID(id.Name())
	e := &trashed{owner: owner, revision: event.Revision{
		Shard: id.Name(), Session: by.session, ContentType: label.String(), Form: event.Inline, Bytes: len(doc.Content), Checksum: xxh3.Hash(doc.Content),
	}}
	if len(doc.Content) == 0 {
		return e, nil
	}
	e.revision.Form, e.revision.Blob = event.Staged, event.BlobID{Shard: owner, Born: by.born, Nonce: event.NewTrashNonce(rand.Uint64())}
	incarnations, err := g.Partitions.Stage(ctx, e.revision.Blob, doc.Content)
	if full, is := errors.AsType[*staging.NoRoomError](err); is {
		return nil, &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
			"Nothing was changed, because the disks of the nodes %v have no room to keep %q in the trash: "+
				"have an operator make room, as with readgate trash purge or readgate rm --no-trash, and then send the same request again.", full.Nodes, id.Shard)}
	}
	if err != nil {
		return nil, err
	}
	e.staged = []sequencer.Staged{{Shard: owner, Incarnations: incarnations}}
	return e, nil
}

// fetchForTrash returns a version. If every node has lost it there is nothing to keep, and an operator, who must be able to replace it, gets one that does not exist.
func (g *Gateway) fetchForTrash(ctx context.Context, shard readgate.ID, version readgate.Position, forced bool) (readgate.Document, error) {
	const askAllAfter = 2 * time.Second
	if forced {
		briefly, cancel := context.WithTimeout(ctx, askAllAfter)
		defer cancel()
		if doc, err := g.cache.Fetch(briefly, shard, version); err == nil || g.Partitions.BodyIsLost(ctx, shard, version) {
			return doc, nil
		}
	}
	return g.cache.Fetch(ctx, shard, version)
}

// trashEntries returns those that the commit's writes make.
func (c *commit) trashEntries() (entries []*trashed) {
	for _, t := range c.targets {
		if t.trashed != nil {
			entries = append(entries, t.trashed)
		}
	}
	return entries
}
