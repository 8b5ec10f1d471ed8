package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
)

// A 304 or a diff counts as a fetch, though it has none or little of the content. So it may go only to a
// session that holds the rest. A client's word is not enough: curl keeps the tag of a download that broke.

// Holds reports whether a session is known to have been sent a version of a shard, by a read that still counts.
// call is that of the request which wants to know, or 0.
func (g *Gateway) Holds(ctx context.Context, name, shard string, version readgate.Shown, call event.CallID) (bool, error) {
	held, err := g.newestHeld(ctx, readgate.SessionID(name), shard, readgate.Position(version), call)
	return held != 0 && g.shown(held) == version, refusal(err)
}

// newestHeld returns the newest version of a shard, up to a limit, that a session has fetched or written.
// It returns 0 unless that version is known to have been sent. Like a commit, it waits a little for word of a recent fetch.
func (g *Gateway) newestHeld(ctx context.Context, id readgate.ID, shard string, atMost readgate.Position, call event.CallID) (readgate.Position, error) {
	if m := g.Directory.Map(); m != nil && m.Settings.Rules.Merges.MayBeMarked(shard) { // its copy may have marks
		return 0, nil
	}
	// The roll call comes before the view, since no node tells of what has reached the log. So it begins with a guess: the session
	// has fetched at this node, in the same way as now. If the view shows otherwise, both are repeated.
	q := rollcall.Inquiry{Session: id, FirstByte: time.Now(), Tags: []arrival.Tag{{ID: id}}, Brief: true}
	needs := rollcall.Needs{Session: id, Tags: q.Tags, Servers: []event.Server{event.ServerOf(g.Self)}, Notices: call != 0}
	found, err := g.roll.AskOfFetches(ctx, &q, &needs)
	if err != nil {
		return 0, err
	}
	for p := g.newTimeout(); ; {
		view, err := g.latestView(ctx, id)
		if err != nil {
			return 0, err
		}
		version, fetches := newestFetches(view.Reads, shard, atMost)
		grounds := groundsOf(&view.View, func(name string) bool { return name == shard })
		ofShard := append(answeredAmong(view.Reads, func(r *session.Counted) bool { return r.Name == shard }), grounds...)
		//sim:plant holder-asks-only-its-own-node false
		if fetches != nil && needs.Grow(ofShard, view.Cancellable) && !q.Shortlist.IsAll() {
			if found, err = g.roll.AskOfFetches(ctx, &q, &needs); err != nil {
				return 0, err
			}
			continue
		}
		if found.Slow {
			if err := g.roll.Trace(ctx, q, q.FirstByte, append(answeredAmong(fetches, nil), grounds...), &found); err != nil {
				return 0, err
			}
			found.Slow = false
			continue
		}
		if fetches != nil && time.Since(q.FirstByte) < timing.SettleWait && mayBeLost(&found, &view.View, shard, grounds) {
			if !wait.For(ctx, timing.MaxDatingError/2) { // most acknowledgements are only delayed
				return 0, ctx.Err()
			}
			if found, err = g.roll.AskOfFetches(ctx, &q, &needs); err != nil {
				return 0, err
			}
			continue
		}
		if mayUndo(&found, &view.View, shard, grounds) {
			return 0, nil
		}
		settled, requestIDs := judge.AppendFetches(nil, fetches, nil)
		if settled || requestIDs == nil {
			return version, nil
		}
		answer, err := g.announced(ctx, id, view, []sequencer.Fetch{{RequestIDs: requestIDs}})
		if err == nil && answer.Status == sequencer.Placed {
			return version, nil
		}
		if err != nil || !g.lasts(p) {
			return 0, err
		}
		if err := pause(ctx); err != nil {
			return 0, err
		}
	}
}

// mayUndo reports whether some node has a take-back, an unacknowledged answer or a notice that may be for a fetch of a shard or one of its grounds, and that a view lacks.
func mayUndo(found *rollcall.Findings, view *session.View, shard string, grounds []event.Served) bool {
	undoes := func(t rollcall.TakeBack) bool {
		return t.Receipt.Subject.Name == shard || t.Receipt.Again != nil && hasFetch(grounds, t.Receipt.Again.First)
	}
	return slices.ContainsFunc(found.TakeBacks, undoes) || mayBeLost(found, view, shard, grounds) ||
		view.Cancellable && slices.ContainsFunc(found.Doubts, func(n arrival.Doubt) bool { return isUnlogged(&n, found, view) })
}

// mayBeLost reports whether the answer to a fetch of a shard, or to one of its grounds, has yet to be acknowledged.
func mayBeLost(found *rollcall.Findings, view *session.View, shard string, grounds []event.Served) bool {
	return slices.ContainsFunc(found.Unacknowledged, func(a rollcall.Answer) bool {
		return hasFetch(grounds, a.First) || slices.ContainsFunc(view.Reads, func(r session.Counted) bool { return r.Name == shard && r.AsOf == a.First })
	})
}

// isUnlogged reports whether one of the doubts that a roll call has found is a notice that a view lacks.
func isUnlogged(n *arrival.Doubt, found *rollcall.Findings, view *session.View) bool {
	return n.Call != 0 && !view.HasNotice(n.Call, n.After) && !slices.ContainsFunc(found.Doubts, func(d arrival.Doubt) bool { return d.Ends(n) })
}

// newestFetches returns the newest version of a shard, up to a limit, that any of some reads has fetched, and those reads.
func newestFetches(reads []session.Counted, shard string, atMost readgate.Position) (version readgate.Position, fetches []session.Counted) {
	for _, r := range reads {
		switch {
		case !r.Fetched || r.Subject != readgate.Subject{Name: shard} || r.Version > atMost:
		case r.IsMerged() || r.SharesName(): // the copy that its client has under that version may be another text
			return 0, nil
		case r.Version > version:
			version, fetches = r.Version, append(fetches[:0], r)
		case r.Version == version:
			fetches = append(fetches, r)
		}
	}
	return version, fetches
}
