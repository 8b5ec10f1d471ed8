package edge

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/server/api"
)

// Any commit with a key may be a retry. This file looks for its first copy, by steps 1 and 2 of
// arrival.Table. The gateway takes step 3.

// recallFirstCopy returns once the table has any earlier copy of the request under its session and key.
// It also waits for the notices that are ahead of it. post is the body of a post, or nil.
func (f *filing) recallFirstCopy(x *Exchange, post []byte) *api.Problem {
	table := x.server.arrivals
	mayOvertake := table.Stalled() != nil || hiddenCopy(x) != nil || overtakesUnread(x)
	x.Caller.Source.Path = xxh3.HashString(x.Target.Path)
	notices := x.noticesAhead()
	// The request may itself be the first copy of one that is waiting for it, or that comes while it waits.
	keyed := (mayOvertake || notices != nil || x.conn.hidden != nil) && f.add(x, x.keysIn(post))
	f.complete(x)
	if keyed && mayOvertake {
		if p := awaitEarlierCopies(x); p != nil {
			return p
		}
	}
	if notices != nil {
		if p := x.awaitNotices(notices, post); p != nil {
			return p
		}
	}
	if table.MayClaim() {
		f.claim(x, post)
	}
	return nil
}

// awaitEarlierCopies holds a request until the entries that could be its first copy have shown their keys.
func awaitEarlierCopies(x *Exchange) *api.Problem {
	//sim:probe commit waited for earlier copies
	x.GoAlone()
	x.Arrive()
	if !x.server.awaitUnread(x.Ctx, firstCopyBy(x), x.filing.unread) {
		return api.ProblemOf(x.Ctx.Err())
	}
	patience := time.After(min(arrival.MaxWait, time.Until(x.budget.deadline())/2))
	for h := hiddenCopy(x); h != nil; h = hiddenCopy(x) {
		select {
		case <-h.Shown():
		case <-patience:
			if h.Body { // an upload may last for long, so the gateway takes it for a copy that is lost; see arrival.Table.Unread
				return nil
			}
			return api.ProblemOf(context.DeadlineExceeded) // the node has yet to work off a stall
		case <-x.Ctx.Done():
			return api.ProblemOf(x.Ctx.Err())
		}
	}
	return nil
}

// firstCopyBy returns the time before which a first copy must have come to matter. A later one is
// within the error of the request's own date.
func firstCopyBy(x *Exchange) time.Time { return x.Caller.Arrived.Add(-timing.MaxDatingError) }

// overtakesUnread reports whether a request from before firstCopyBy may be unread, though the node as a whole has not stalled.
func overtakesUnread(x *Exchange) bool {
	return x.server.http1.Behind(firstCopyBy(x)) != nil || x.server.arrivals.UnreadBefore(firstCopyBy(x), x.filing.unread) != nil
}

// awaitUnread waits until every request from a stall or from before some time has been read, except the caller's own.
// It reports false if ctx ends first.
func (s *Server) awaitUnread(ctx context.Context, before time.Time, own arrival.Unread) bool {
	await := func(done <-chan struct{}) bool {
		select {
		case <-done:
			return true
		case <-ctx.Done():
			return false
		}
	}
	ln := s.http1.Behind(before) // first, since that may be what notices a stall
	if ended := s.arrivals.Stalled(); ended != nil && !await(ended) {
		return false
	}
	if ln != nil {
		flushed := make(chan struct{})
		go func() {
			defer close(flushed)
			ln.Flush()
		}()
		if !await(flushed) {
			return false
		}
	}
	for _, read := range s.arrivals.UnreadBefore(before, own) {
		if !await(read) {
			return false
		}
	}
	return true
}

// hiddenCopy is arrival.Table.HiddenCopy for each sender that the request's first copy may have been taken for.
func hiddenCopy(x *Exchange) (h *arrival.Hidden) {
	if table := x.server.arrivals; table.AnyHidden() {
		e, now := entryOf(x), time.Now()
		for _, sender := range x.server.senders(x.head()) {
			if h = table.HiddenCopy(e, sender, x.conn.hidden, now); h != nil {
				break
			}
		}
	}
	return h
}

// claim is arrival.Table.Claim for the same senders.
func (f *filing) claim(x *Exchange, post []byte) {
	f.callKeys = x.keysIn(post) // it may claim its own entry, made while it was pipelined
	if keys := withOwnKey(x, f.callKeys); len(keys) > 0 {
		e := entryOf(x)
		for _, sender := range x.server.senders(x.head()) {
			x.server.arrivals.Claim(e, sender, keys...)
		}
	}
}
