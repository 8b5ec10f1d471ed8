package gateway

import (
	"bytes"
	"context"
	"errors"
	"math"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/content"
	"readgate/internal/replica"
	"readgate/internal/storage/delta"
)

// Nothing here is recorded as a read, so none of it may be shown to an agent as
// a shard's content. All of it sees every commit answered before the call.

// Session returns the reads that count for a session.
func (g *Gateway) Session(ctx context.Context, name string) (SessionState, error) {
	view, err := g.countingView(ctx, name)
	if err != nil {
		return SessionState{}, refusal(err)
	}
	return g.stateOf(view), nil
}

func (g *Gateway) stateOf(view *replica.View) SessionState {
	state := SessionState{Pruned: view.Pruned, inherited: view.Inherited}
	for _, r := range view.Reads {
		if r.IsSearch() {
			state.searches = append(state.searches, r)
		} else if r.Question != "" {
			state.parts = append(state.parts, r)
		}
		r.Version = readgate.Position(g.shown(r.Version)) // so that versions which are shown alike are one
		if n := len(state.Reads) - 1; n < 0 || !repeats(&r.Read, &state.Reads[n].Read) {
			state.Reads = append(state.Reads, r)
		}
	}
	return state
}

// repeats reports whether a read tells an agent nothing but what the one before it does.
func repeats(r, before *readgate.Read) bool {
	return r.Version == before.Version && (r.Subject == before.Subject || r.Question == readgate.Exists.Of("") && before.Covers(r.Subject))
}

// countingView is latestView without the reads in reserve that do not count.
func (g *Gateway) countingView(ctx context.Context, name string) (*replica.View, error) {
	view, err := g.latestView(ctx, readgate.SessionID(name))
	if err != nil {
		return nil, err
	}
	return view, new(givers).weigh(ctx, g, &view.View, func() {})
}

func (g *Gateway) latestView(ctx context.Context, session readgate.ID) (*replica.View, error) {
	return g.viewNow(ctx, replica.ViewRequest{Session: session})
}

// viewNow takes a view that has every event which was answered before the call.
func (g *Gateway) viewNow(ctx context.Context, request replica.ViewRequest) (_ *replica.View, err error) {
	admission.From(ctx).Watching()
	if err := admission.From(ctx).WorkWithReads(ctx, inspectionWork, nil); err != nil {
		return nil, err
	}
	if request.AtLeast, err = g.barrier(ctx); err != nil {
		return nil, err
	}
	view, err := g.view(ctx, request, func() {})
	if err == nil {
		admission.From(ctx).NoteReads(max(0, len(view.Reads)-admission.FreeReads))
	}
	return view, err
}

var errVersionGone = &readgate.Refusal{
	Code:   readgate.VersionGone,
	Detail: "The shard has no such version, or no longer keeps it; read the current one instead.",
}

// Peek returns a version of a shard, or the current one if version is 0.
func (g *Gateway) Peek(ctx context.Context, shard string, version readgate.Position) (readgate.Document, error) {
	if version == 0 {
		doc, _, err := g.Latest(ctx, shard)
		return doc, err
	}
	doc, stored, err := peekKept(ctx, g, shard, version)
	if err != nil {
		return doc, err
	}
	// It may have come from a cache or a replica that has yet to hear of a purge.
	at, err := g.barrier(ctx)
	//sim:plant purged-version-from-cache false
	if err == nil {
		_, err = g.Partitions.Content(ctx, replica.ContentRequest{Shard: readgate.ShardID(shard), Have: stored, Want: stored, AtLeast: at})
	}
	if errors.Is(err, replica.ErrGone) {
		err = errVersionGone
	}
	if err != nil {
		return readgate.Document{}, refusal(err)
	}
	return doc, nil
}

// ForgetTexts drops the content that a gateway keeps outside the arena.
func ForgetTexts(g *Gateway) {
	g.texts.Forget()
	g.makers.Merges.Forget()
}

// peekKept returns an earlier version that anything still keeps, and the version under which that is stored.
func peekKept(ctx context.Context, g *Gateway, shard string, version readgate.Position) (readgate.Document, readgate.Position, error) {
	stored, err := g.stored(ctx, shard, version)
	if err != nil {
		return readgate.Document{}, 0, err
	}
	doc, err := g.peek(ctx, readgate.ShardID(shard), stored)
	if errors.Is(err, replica.ErrGone) {
		err = errVersionGone
	}
	if err != nil {
		return readgate.Document{}, 0, refusal(err)
	}
	whole := doc.Owned()
	if stored != version { // the caller knows it by the floor, and its own version would be a step backward
		whole.Version = version
	}
	return whole, stored, nil
}

func (g *Gateway) peek(ctx context.Context, shard readgate.ID, version readgate.Position) (content.Document, error) {
	if err := g.formed(ctx); err != nil {
		return content.Document{}, err
	}
	if version > g.Directory.Stamp().Position {
		at, err := g.barrier(ctx)
		if err != nil {
			return content.Document{}, err
		}
		if version > at {
			return content.Document{}, replica.ErrGone
		}
	}
	return g.content(ctx, shard, version, content.Document{})
}

// History returns the versions of a shard that are kept, newest first.
func (g *Gateway) History(ctx context.Context, shard string) ([]readgate.Change, error) {
	return g.LastChanges(ctx, shard, math.MaxInt)
}

// LastChanges returns the first few of History.
func (g *Gateway) LastChanges(ctx context.Context, shard string, limit int) ([]readgate.Change, error) {
	at, err := g.barrier(ctx)
	if err != nil {
		return nil, refusal(err)
	}
	changes, err := g.Partitions.History(ctx, readgate.ShardID(shard), at, limit)
	return changes, refusal(err)
}

// Names returns up to limit shards under a prefix that come after a name.
func (g *Gateway) Names(ctx context.Context, prefix, after string, limit int) (page Page, err error) {
	at, err := g.barrier(ctx)
	if err == nil {
		page.Shards, page.More, err = g.Partitions.Names(ctx, prefix, after, limit, at)
	}
	return page, refusal(err)
}

// Latest returns the current version of a shard, and a position at which it was current.
func (g *Gateway) Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error) {
	r := Reading{g: g, shard: readgate.ShardID(shard)}
	defer r.Release()
	err := g.formed(ctx)
	if err == nil {
		err = r.run(ctx)
	}
	if err != nil {
		return readgate.Document{}, 0, refusal(err)
	}
	return r.doc.Owned(), r.result.Position, nil
}

// VersionWith returns a shard's current version if that has the size and checksum of some content, and otherwise 0. It reads no body.
func (g *Gateway) VersionWith(ctx context.Context, shard string, held []byte) (readgate.Position, error) {
	at, err := g.barrier(ctx)
	if err != nil {
		return 0, refusal(err)
	}
	id := readgate.ShardID(shard)
	current, err := g.Partitions.Content(ctx, replica.ContentRequest{Shard: id, AtLeast: at, MaxBytes: content.NoContent})
	if err != nil || current.Revision.Bytes != len(held) {
		return 0, refusal(err)
	}
	same := current.Revision.Checksum == xxh3.Hash(held)
	if current.Revision.Form == event.Delta {
		last, err := g.Partitions.Content(ctx, replica.ContentRequest{Shard: id, Have: current.Revision.Base, Want: current.Version})
		if err != nil {
			return 0, refusal(err)
		}
		if same = last.Whole && bytes.Equal(last.Base, held); len(last.Deltas) > 0 {
			patch, err := delta.Parse(last.Deltas[len(last.Deltas)-1])
			same = err == nil && patch.Checksum == delta.ChecksumOf(held)
		}
	}
	if !same {
		return 0, nil
	}
	return current.Version, nil
}
