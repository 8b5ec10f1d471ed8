package edge

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/server/api"
	"readgate/internal/server/identity"
)

// A notice or a first copy that is refused before its session is known is filed under its sender, so only a commit with
// the same token finds it. The node therefore keeps the request's head, and identifies it as soon as it can.

const (
	// maxKept bounds each count of a keptHeads. A notice has about MaxNoticeBytes at most, besides its head.
	maxKept = 1024
	// keptPause comes between two attempts to identify a head.
	keptPause = 20 * time.Millisecond
	// remindEvery is how often the nodes are told again of a notice that is still kept.
	remindEvery = 5 * time.Minute
)

// keptHeads counts those whose token was in the last table of tokens apart from the others.
type keptHeads struct{ issued, other atomic.Int64 }

// KeepNotices takes the calls that a refused post cancels. It has serve pass them on once their session is known, and from there the gateway keeps trying.
func (p Post) KeepNotices(cancelled []event.CallID, serve func(context.Context, *api.Caller, *identity.Head)) {
	var reminders []func()
	x, s := p.x, p.x.server
	if lapsed := x.Token.Lapsed; lapsed != nil {
		if x.GoAlone(); s.mayCancel(lapsed, x.Caller.Arrived) {
			lapsed.Caller.Gateway = s.cfg.Gateway
			serve(x.Ctx, &lapsed.Caller, new(x.head()))
		}
		return
	}
	senders := s.senders(x.head())
	sender := senders[0]
	for _, call := range cancelled {
		reminders = append(reminders, s.cfg.Gateway.CancelFrom(sender, call))
	}
	passedOn, putDown := s.pendingNotices.add(sender), func() {}
	if sender == senders[1] { // it may lack the naming. Until it has that, the notice is for each session that may have sent it
		putDown = s.inHand.add(arrival.NoticesFrom(arrival.Nameless(sender)), cancelled, 0)
	}
	x.keep(&s.keptNotices, reminders, func() { putDown(); passedOn() }, serve)
}

// mayCancel reports whether a notice with a lapsed token is to be heeded. A thief's must not be, but
// the node cannot tell that from one which came just before the revocation. So it then counts as no witness for that session.
func (s *Server) mayCancel(lapsed *identity.Lapsed, arrived time.Time) bool {
	if lapsed.MayBeRevoked {
		s.arrivals.AddLost(arrival.Entry{Span: s.cfg.Gateway.SpanSince(arrived), Sender: identity.OriginOf(lapsed.Caller.Session)})
	}
	return !lapsed.MayBeRevoked
}

// keepCopy moves a refused commit's entries to its session, unless a retry has done so first.
func (x *Exchange) keepCopy(e arrival.Entry, keys []string) {
	table, own := x.server.arrivals, make([]string, len(keys))
	for i, key := range keys {
		own[i] = strings.Clone(key)
	}
	x.keep(&x.server.keptCopies, nil, func() {}, func(_ context.Context, caller *api.Caller, _ *identity.Head) {
		e.Session, e.IsPost = readgate.SessionID(caller.Session), false // it is no retry of a post that broke off
		table.Claim(e, e.Sender, own...)
		table.TurnAway(e, own...)
	})
}

// keep calls serve once the request's sender can be told, if there is room, and unless the server stops first.
// It calls done when the head is served or dropped, but not if the server stops.
func (x *Exchange) keep(heads *keptHeads, reminders []func(), done func(), serve func(context.Context, *api.Caller, *identity.Head)) {
	s, count := x.server, &heads.other
	if s.tokens.WasIssued(x.Token.Secret) {
		count = &heads.issued
	}
	if count.Add(1) > maxKept {
		if count.Add(-1); count == &heads.issued { // a stranger must not be able to cast doubt on others
			s.arrivals.Forget()
		}
		done()
		return
	}
	head := new(x.head()).Clone()
	s.http1.Go(func() {
		defer count.Add(-1)
		for reminded := time.Now(); !s.tryKept(head, heads == &s.keptNotices, serve); {
			if !wait.For(s.streams, keptPause) {
				return
			}
			if time.Since(reminded) > remindEvery {
				reminded = time.Now()
				for _, remind := range reminders {
					remind()
				}
			}
		}
		done()
	})
}

// tryKept reports whether a kept head is done with.
func (s *Server) tryKept(head *identity.Head, isNotice bool, serve func(context.Context, *api.Caller, *identity.Head)) bool {
	ctx, cancel := context.WithTimeout(s.streams, s.clock.Timeout)
	defer cancel()
	caller := &api.Caller{Gateway: s.cfg.Gateway}
	identify := func() *api.Problem {
		token, p := s.identity.Identify(ctx, head, caller, identity.Unhurried{})
		if lapsed := token.Lapsed; lapsed != nil && (!isNotice || s.mayCancel(lapsed, head.Arrived)) {
			caller, lapsed.Caller.Gateway, p = &lapsed.Caller, s.cfg.Gateway, nil
		}
		return p
	}
	p := identify()
	if p == nil {
		var outdated bool
		if outdated, p = s.identity.IsOutdated(ctx, caller); outdated {
			p = identify()
		}
	}
	if p == nil && caller.Grant.HasSessions() {
		serve(ctx, caller, head)
	}
	return p == nil || !Retryable(p.Status)
}
