package gateway

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/admission"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/delta"
)

// Small content and small changes go in the log. The rest is staged as a blob.
const (
	MaxInlineBytes = 1 << 10
	maxDeltaBytes  = 8 << 10
	// A shard's chain is the deltas since its last whole body. It may have one delta for each bytesPerDepth of content,
	// but its limit is between minDepth and maxDepth. The blob that ends a chain thus adds about bytesPerDepth to each
	// write, and a read that misses the cache spends about as much on the deltas as on the blob.
	bytesPerDepth      = 1 << 10
	minDepth, maxDepth = 24, 1024
	// maxLoggedBytes is the most content that one commit puts in the log.
	maxLoggedBytes = 256 << 10
	// maxEventBytes bounds the total size of the events by which a commit changes folders' listings.
	maxEventBytes = 8 << 20
	// maxFolders is the most folders whose listings one agent's commit changes. Each is an event, and
	// replicas apply nothing else meanwhile. An operator's import may have more, since its tree exists.
	maxFolders = 10_000
	// touchBytes is about the room that such an event takes, in the log and in a replica.
	touchBytes = 64
)

// accept stores the blobs that the writes need, and returns a judgement with the events that apply the writes.
func (c *commit) accept(ctx context.Context) (*judgement, error) {
	refusal, err := c.overQuota(ctx)
	if refusal != nil && c.riding && !c.tight { // it was charged the most that it can add
		c.tight = true
		refusal, err = c.overQuota(ctx)
	}
	if refusal != nil && c.riding { // only a composed write is charged exactly
		c.misfit = true
		return nil, errOvertaken
	} else if refusal != nil || err != nil {
		return &judgement{refusal: refusal, unfit: true}, err
	}
	folders, touch := c.touched(), event.Event{}
	if folders != nil {
		touch = event.New(event.KindTouch, readgate.ID{}, &event.Touch{Session: c.Session})
	}
	if len(folders) > maxFolders && !c.Forced || len(folders)*(len(touch.Body)+len(touch.Owner)) > maxEventBytes {
		return &judgement{unfit: true, refusal: tooLarge("The commit creates or deletes shards in more than %d folders, counting those above them; write fewer in one commit.", maxFolders)}, nil
	}
	c.bill.folders = len(folders) * admission.EventWork
	if err := c.pay(ctx); err != nil {
		return nil, err
	}

	if refusal, err := c.fillTrash(ctx); refusal != nil || err != nil {
		return &judgement{refusal: refusal, unfit: true}, err
	}

	var unstaged []*target
	left := maxLoggedBytes
	for _, t := range c.targets {
		if t.subject.rides {
			continue
		} else if t.revision == nil {
			t.revision = t.revise(c.room, author{c.Session, c.born, c.Forced}, left)
		}
		if !t.needsBase() {
			t.base.Withhold() // so that the log's follower can change it in place
		}
		if left -= len(t.revision.Data); t.unstaged() {
			unstaged = append(unstaged, t)
		}
	}
	if unstaged != nil {
		c.beforeWaiting()
		if err := c.stage(ctx, unstaged); err != nil {
			return nil, err
		}
	}

	j := c.room.judgements.New()
	j.outcome.Verdict, j.events = readgate.Accepted, c.room.events.Make(len(c.targets) + len(folders))[:0]
	if j.rides = c.riding; c.Take != nil {
		j.outcome.Taken = c.Writes[1].Shard
	}
	for _, t := range c.targets {
		if t.subject.rides {
			continue
		}
		j.events = append(j.events, c.room.event(event.KindRevision, t.subject.id, t.revision))
		j.staged = t.appendStaged(j.staged)
	}
	for _, e := range c.trashEntries() {
		j.events, j.staged = append(j.events, c.room.event(event.KindRevision, e.owner, &e.revision)), append(j.staged, e.staged...)
	}
	if c.takesLine() {
		j.outcome.Fact = c.targets[0].made.Line
	}
	for prefix := range folders {
		touch.Owner = readgate.Subject{Name: prefix, Listing: true}.ID()
		j.events = append(j.events, touch)
	}
	return j, nil
}

func (t *target) unstaged() bool { return t.revision.Form == event.Staged && t.incarnations == nil }

// stage stores some writes' blobs on their replicas.
func (g *Gateway) stage(ctx context.Context, unstaged []*target) error {
	return forEach(unstaged, func(t *target) (err error) {
		t.incarnations, err = g.Partitions.Stage(ctx, t.revision.Blob, t.made.Content)
		return refuseIfNoRoom(err)
	})
}

// appendStaged adds the claim that the write's blob is stored, if it has one.
func (t *target) appendStaged(claims []sequencer.Staged) []sequencer.Staged {
	if t.revision.Form != event.Staged {
		return claims
	}
	return append(claims, sequencer.Staged{Shard: t.subject.id, Incarnations: t.incarnations})
}

// An author is what a revision needs of its commit.
type author struct {
	session string
	born    time.Duration
	forced  bool
}

// revise chooses the cheapest form for a write: inline, a delta or a blob. It puts at most maxBytes in the log.
func (t *target) revise(r *room, by author, maxBytes int) *event.Revision {
	rev := r.revisions.Of(event.Revision{Shard: t.Shard, Session: by.session})
	if t.Kind == readgate.Delete {
		return rev
	}
	size, base := len(t.made.Content), &t.base
	rev.Bytes, rev.ContentType = size, t.made.ContentType
	if size <= min(MaxInlineBytes, maxBytes) {
		rev.Form, rev.Data, rev.Checksum = event.Inline, t.made.Content, xxh3.Hash(t.made.Content)
		return rev
	}
	// A chain ends once its deltas would come to half the content.
	limit := min(maxDeltaBytes, maxBytes, size/2-base.DeltaBytes)
	diffable := base.Exists && !base.Withheld() && (t.changesBase() || base.Size() <= maxDiffedBytes(size))
	if diffable && base.Depth < min(max(size/bytesPerDepth, minDepth), maxDepth) && limit > 0 {
		if d, ok := t.diff(r, limit); ok {
			rev.Form, rev.Data, rev.Base = event.Delta, d, base.Version
			rev.Depth, rev.DeltaBytes = base.Depth+1, base.DeltaBytes+len(d)
			return rev
		}
	}
	rev.Form, rev.Checksum = event.Staged, xxh3.Hash(t.made.Content)
	rev.Blob = blob.ID{Shard: t.subject.id, Born: by.born, Nonce: event.NewNonce(rand.Uint64(), readgate.IsSystemShard(t.Shard))}
	return rev
}

// diff returns the write's delta, unless that is over a size.
func (t *target) diff(r *room, maxBytes int) (d []byte, ok bool) {
	if t.made.Delta != nil {
		return t.made.Delta, len(t.made.Delta) <= maxBytes
	}
	if d, ok = delta.Append(r.spare(), t.base.Content, t.made.Content, maxBytes); !ok {
		return nil, false
	}
	return r.keep(d), true
}

// touched returns the prefixes whose listings the writes change. It stops once they are too many.
func (c *commit) touched() (folders map[string]struct{}) {
	for _, t := range c.targets {
		if t.base.Exists == (t.Kind != readgate.Delete) || readgate.IsSystemShard(t.Shard) {
			continue
		}
		if folders == nil {
			folders = map[string]struct{}{"": {}}
		}
		if len(folders) > maxFolders && !c.Forced {
			break
		}
		for rest := t.Shard; strings.Contains(rest, "/"); {
			rest = rest[:strings.LastIndexByte(rest, '/')]
			folders[t.Shard[:len(rest)+1]] = struct{}{}
		}
	}
	return folders
}
