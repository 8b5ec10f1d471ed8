package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// Replicas remember for timing.KeepEnded which reads a session had. An upload may take a minute, so
// its gateway takes the reads at its arrival and holds them. They are needed only if the session
// goes on to replace or retire reads meanwhile. If they are needed and missing, the commit is rejected.

const (
	// maxHeldPerSession keeps one session's uploads from taking the room of all others.
	maxHeldPerSession = 16
	// maxBeingTaken bounds the views whose size is not known yet.
	maxBeingTaken = 16
)

// heldReads are a session's reads at an arrival.
type heldReads struct {
	timer *time.Timer   // which takes them
	done  chan struct{} // closed once view is final
	view  *session.View // nil if it could not be taken, or had no room
}

// A holding is a gateway's budget for heldReads.
type holding struct {
	taking chan struct{} // has a token for each view that is being taken

	mu        sync.Mutex
	freeBytes int64
	uploads   map[readgate.ID]int // by session
}

func newHolding(bytes int64) *holding {
	return &holding{taking: make(chan struct{}, maxBeingTaken), freeBytes: bytes, uploads: map[readgate.ID]int{}}
}

// reserve takes room for some more of a session's uploads and bytes, if there is any. Negative amounts give it back.
func (h *holding) reserve(id readgate.ID, uploads int, bytes int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.uploads[id]+uploads > maxHeldPerSession || bytes > h.freeBytes {
		return false
	}
	h.freeBytes -= bytes
	if h.uploads[id] += uploads; h.uploads[id] == 0 {
		delete(h.uploads, id)
	}
	return true
}

// Hold keeps a session's reads as they were at the arrival, if its upload goes on for long.
// It may be called again, and on nil.
func (a *Arrival) Hold(name string) {
	if a == nil || a.held != nil || name == "" {
		return
	}
	held := &heldReads{done: make(chan struct{})}
	a.held = held
	held.timer = time.AfterFunc(timing.HoldReadsAfter, func() {
		defer close(held.done)
		if <-a.done; a.err == nil && a.ctx.Err() == nil {
			held.view = a.takeReads(readgate.SessionID(name))
		}
	})
}

// Uploaded says that a small body is complete. If that was quick, its reads need no more holding than those of one that came
// at once. To fetch them whenever a commit is slow would add the most load when there is the least room. It may be called on nil.
func (a *Arrival) Uploaded() {
	if a != nil && a.held != nil && a.held.timer.Stop() {
		a.held = nil
	}
}

// takeReads returns a session's reads in the arrival's span, or nil. They have their room until it is closed.
func (a *Arrival) takeReads(id readgate.ID) *session.View {
	room := a.g.holding
	if !room.reserve(id, 1, 0) {
		return nil
	}
	context.AfterFunc(a.ctx, func() { room.reserve(id, -1, 0) })
	select {
	case room.taking <- struct{}{}:
		defer func() { <-room.taking }()
	case <-a.ctx.Done():
		return nil
	}
	view, err := a.g.settledView(a.ctx, id, a.span.From(), a.span.To())
	if err != nil || a.g.age(&a.span) > timing.CommitLifetime { // see forgettable
		return nil
	}
	bytes := int64(len(view.Reads)) * admission.ReadBytes
	if !room.reserve(id, 0, bytes) {
		return nil
	}
	context.AfterFunc(a.ctx, func() { room.reserve(id, 0, -bytes) })
	return view
}

// heldView returns the reads that Hold has kept, or nil.
func (a *Arrival) heldView(ctx context.Context) *session.View {
	if a == nil || a.held == nil {
		return nil
	}
	select {
	case <-a.held.done:
		return a.held.view
	case <-ctx.Done():
		return nil
	}
}

// lookAtHeldReads is look when no replica knows all the reads of the request's span any more.
// Unless this gateway has held them, the view is partial: it has only those that a replica still knows.
func (k *keyed) lookAtHeldReads(ctx context.Context, atLeast readgate.Position) (*replica.View, error) {
	held, request := k.barrier.heldView(ctx), k.viewRequest(atLeast)
	request.OrPartial = true
	view, err := k.g.Partitions.View(ctx, request)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	// A cancelled call brings back the reads that it had replaced, so reads that were held before it may be incomplete.
	if view.Partial = held == nil || view.HasNoticeSince(held); !view.Partial {
		view.Reads, view.Offer, view.Pruned = held.Reads, held.Offer, view.Pruned || held.Pruned
	}
	return view, nil
}
