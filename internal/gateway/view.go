package gateway

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/judge"
	"readgate/internal/replica"
)

// briefThought is less than any model takes between a read and a commit, and more than a replica usually lags.
const briefThought = 20 * time.Millisecond

// firstLook takes the session's latest reads, unless they may be from after the commit's arrival.
func (w *witness) firstLook(ctx context.Context, atLeast readgate.Position) error {
	if w.intent.Take == nil { // which has yet to choose its writes
		w.writes = w.intent.Writes
	}
	err := payForUnpacking(ctx, w)
	if err == nil {
		err = w.takeLatestView(ctx, atLeast)
	}
	if err == nil {
		err = w.adoptView(ctx)
	}
	if err != nil || w.hasOutcome() || w.intent.Policy == judge.Force || w.viewFitsSpan() {
		return err
	}
	//sim:probe arrival in doubt
	return w.closeSpan(ctx)
}

// viewFitsSpan reports whether the session has had the reads of its latest view ever since the request arrived.
func (k *keyed) viewFitsSpan() bool {
	k.dateArrival()
	return k.view.Changed <= k.span.From() && !k.forgettable()
}

// takeLatestView uses the gateway's cache of sessions if that will do, and otherwise asks a replica.
func (k *keyed) takeLatestView(ctx context.Context, atLeast readgate.Position) error {
	cached := replica.ViewRequest{Session: k.session, AtLeast: k.g.Sequencer.SessionHorizon()}
	if k.prepare(&cached); k.keyHash != (readgate.ID{}) {
		cached.Key = k.key
	}
	view, last, isLong := k.g.sessions.View(&cached)
	if k.view = view; view != nil {
		//sim:probe commit judged by a kept view
		//sim:plant stale-kept-view-believed insert k.view.At, k.view.KeyAt = max(k.view.At, atLeast), max(k.view.At, atLeast)
		return k.awaitHangUp(ctx)
	} else if isLong {
		k.beforeAsking()
		return k.takeView(ctx, atLeast)
	}
	// A replica that is a moment behind the log is worth a try. It has all that an agent did before it last thought.
	request := k.viewRequest(min(atLeast, max(last, k.g.Sequencer.ReachedBy(cached.FirstByte.Add(-briefThought)))))
	request.Room = k.viewRoom
	// But a session that shows nothing since the floor may have been answered in a quarantine, which the leader's check would not tell.
	if k.view = k.g.atHand.View(request); k.view != nil && !k.view.Unsettled && (k.view.At >= atLeast || k.view.Changed >= k.g.floor()) {
		return k.awaitHangUp(ctx)
	}
	k.beforeAsking()
	return k.takeView(ctx, atLeast)
}

// prepare adds to a request what only this node needs.
func (k *keyed) prepare(q *replica.ViewRequest) {
	q.Room, q.Packed, q.Writes, q.FirstByte = k.viewRoom, k.writes != nil, k.writes, k.g.firstByte(&k.span)
}

// takeView takes the session's reads and the key's outcome from a replica that has applied a position.
func (k *keyed) takeView(ctx context.Context, atLeast readgate.Position) (err error) {
	k.goAlone()
	request := k.viewRequest(atLeast)
	k.prepare(&request)
	k.view, err = k.g.view(ctx, request, k.beforeWaiting)
	if errors.Is(err, replica.ErrGone) || err == nil && k.span.Closed() && k.forgettable() {
		k.view, err = k.lookAtHeldReads(ctx, atLeast)
	}
	if err != nil {
		return err
	}
	return k.awaitHangUp(ctx)
}

// look has the commit judged by a new view.
func (w *witness) look(ctx context.Context, atLeast readgate.Position) error {
	if err := w.takeView(ctx, atLeast); err != nil {
		return err
	}
	return w.adoptView(ctx)
}

// adoptView leaves in a new view the reads that count for the commit.
func (w *witness) adoptView(ctx context.Context) error {
	if w.doubtsForgiven() {
		w.view.CountForgiven(w.lacksWitness(w.view.Forgiven.NewerFrom()))
	}
	if err := w.givers.weigh(ctx, w.g, &w.view.View, w.beforeWaiting); err != nil {
		return err
	}
	w.view.Echo(w.intent.Echo)
	w.setAsideRepeats()
	w.setAsideRefusals()
	if w.mayBeRest {
		w.doubtRest()
	}
	if new(w.testimony()).InDoubt() {
		for i := range w.view.Reads {
			r := &w.view.Reads[i]
			r.Fetched = r.Fetched && !r.Retired
		}
	}
	if err := w.payForReads(ctx); err != nil {
		return err
	}
	w.newView, w.shortlistFits = true, false
	return nil
}

// A timeout lasts until timing.SettleWait has passed both on this node's clock and in log time. Log
// time stands still while there is no leader, so an election does not use up the wait.
type timeout struct {
	began   time.Time
	logTime time.Duration
}

func (g *Gateway) newTimeout() timeout { return timeout{time.Now(), g.Directory.Stamp().Time} }

func (g *Gateway) lasts(p timeout) bool {
	return time.Since(p.began) < timing.SettleWait || g.Directory.Stamp().Time-p.logTime < timing.SettleWait
}

// view returns a session's reads, once it is known which of them were replaced.
func (g *Gateway) view(ctx context.Context, request replica.ViewRequest, beforeWaiting func()) (*replica.View, error) {
	view, err := g.sessions.Ask(ctx, request)
	if err != nil || !view.Unsettled {
		return view, err
	}
	for p := g.newTimeout(); err == nil && view.Unsettled && view.Outcome == nil; {
		if g.runs.isSettling(request.Session) { // the delay is this node's own, and not the client's
			p = g.newTimeout()
		} else if !g.lasts(p) {
			break
		}
		beforeWaiting()
		if err = pause(ctx); err == nil {
			again := request
			again.Fenced, again.At, again.AtLeast = true, view.At, view.KeyAt
			view, err = g.sessions.Ask(ctx, again)
		}
		if errors.Is(err, replica.ErrGone) && !request.Fenced { // the caller wants the latest reads, which are never gone
			view, err = g.sessions.Ask(ctx, request)
		}
	}
	return view, err
}
