package maker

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
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/delta"
	"readgate/internal/storage/trash"
)

// Small content and small changes go in the log. The rest is staged as a blob.
const (
	MaxInlineBytes = 1 << 10
	MaxDeltaBytes  = 8 << 10
	// A shard's chain is the deltas since its last whole body. It may have one delta for each bytesPerDepth of content,
	// but its limit is between minDepth and maxDepth. The blob that ends a chain thus adds about bytesPerDepth to each
	// write, and a read that misses the cache spends about as much on the deltas as on the blob.
	bytesPerDepth      = 1 << 10
	minDepth, maxDepth = 24, 1024
	// A chain's deltas may come to half of its content, or to minChainBytes. Staging a blob costs as much as several deltas, however small it is.
	minChainBytes = 8 << 10
)

// A Version is a write's result in the form in which it is stored.
type Version struct {
	Shard    readgate.ID
	Revision event.Revision
	// Content is needed unless the form is a delta.
	Content      []byte
	incarnations []uint64 // of the nodes that have its blob
}

func (v *Version) isSet() bool { return v.Revision.Shard != "" }

// An Author is what a version needs of its commit.
type Author struct {
	Session string
	Born    time.Duration
}

// Revise chooses the cheapest form for what a write has made of its base: inline, a delta or a blob. It puts at most maxBytes in the log.
func (e *Encoder) Revise(w *readgate.Write, shard readgate.ID, base *content.Document, made *compose.Result, by Author, maxBytes int) Version {
	size := len(made.Content)
	v := Version{Shard: shard, Content: made.Content, Revision: event.Revision{Shard: w.Shard, Session: by.Session, Bytes: size, ContentType: made.ContentType}}
	rev := &v.Revision
	if w.Kind == readgate.Delete {
		rev.Purges = w.Purge
		return v
	} else if size <= min(MaxInlineBytes, maxBytes) {
		rev.Form, rev.Data, rev.Checksum = event.Inline, made.Content, xxh3.Hash(made.Content)
		return v
	}
	limit := min(MaxDeltaBytes, maxBytes, size/2, max(size/2, minChainBytes)-base.DeltaBytes)
	diffable := base.Exists && !base.Withheld() && (w.Kind != readgate.Put || base.Size() <= maxDiffedBytes(size))
	if diffable && base.Depth < min(max(size/bytesPerDepth, minDepth), maxDepth) && limit > 0 {
		if d, ok := e.diff(base.Content, made, limit); ok {
			rev.Form, rev.Data, rev.Base = event.Delta, d, base.Version
			rev.Depth, rev.DeltaBytes = base.Depth+1, base.DeltaBytes+len(d)
			return v
		}
	}
	rev.Form, rev.Checksum = event.Staged, xxh3.Hash(made.Content)
	vital := readgate.IsSystemShard(w.Shard) && !trash.Owns(w.Shard) // which a restore writes
	rev.Blob = event.BlobID{Shard: shard, Born: by.Born, Nonce: event.NewNonce(rand.Uint64(), vital)}
	if w.From != "" {
		rev.Blob.Nonce = event.NewBorrowedNonce(rev.Blob.Nonce)
	}
	return v
}

// diff returns a write's delta, unless that is over a size.
func (e *Encoder) diff(base []byte, made *compose.Result, maxBytes int) (d []byte, ok bool) {
	if made.Delta != nil {
		return made.Delta, len(made.Delta) <= maxBytes
	}
	if d, ok = delta.Append(e.spare(), base, made.Content, maxBytes); !ok {
		return nil, false
	}
	return e.keep(d), true
}

// Unstaged reports whether the version has a blob that has yet to be stored.
func (v *Version) Unstaged() bool { return v.Revision.Form == event.Staged && v.incarnations == nil }

// Stage stores some versions' blobs on their replicas.
func (n *Node) Stage(ctx context.Context, unstaged []*Version) error {
	return explainStaging(parallel.Each(unstaged, func(v *Version) error { return n.stage(ctx, v) }))
}

// explainStaging turns a lack of room into a refusal.
func explainStaging(err error) error {
	if full, is := errors.AsType[*staging.NoRoomError](err); is {
		return &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
			"The disks of the nodes %v are nearly full, so this content cannot be stored until an operator makes room; "+
				"then send the same request again, with the same Idempotency-Key if it had one.", full.Nodes)}
	}
	return err
}

func (n *Node) stage(ctx context.Context, v *Version) (err error) {
	v.incarnations, err = n.Partitions.Stager().Stage(ctx, v.Revision.Blob, v.Content)
	return err
}

// AppendStaged adds the claim that the version's blob is stored, if it has one.
func (v *Version) AppendStaged(claims []sequencer.Staged) []sequencer.Staged {
	if v.Revision.Form != event.Staged {
		return claims
	}
	return append(claims, sequencer.Staged{Shard: v.Shard, Incarnations: v.incarnations})
}

// NoteAccepted tells the node's cache of the version, once that has a position.
func (v *Version) NoteAccepted(n *Node, at readgate.Position) {
	n.Cache.NoteWrite(v.Shard, at, &v.Revision, v.Content)
}
