package edge

import (
	"context"
	"time"

	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

const (
	// A page of changes asks every partition, whatever it finds. It is cut short in bytes too, so a long one costs less than its limit says.
	feedWork, maxFeedWork = 128 << 10, 512 << 10
	// followerBytes is the memory of a request that waits for changes. It keeps its goroutine and its parser.
	followerBytes = 64 << 10
	// pageGap is the least time between the pages of a connection that has caught up, if it asks to wait. On a busy
	// cluster it would otherwise come back after every round of Raft, for a few commits. See journal/feed.md.
	pageGap = 25 * time.Millisecond
)

// Follow returns the next page of a feed, for api.Caller.ShowChanges. If that is empty, it waits so long for a commit.
// fromNow is set if the query begins at the present.
func (x *Exchange) Follow(q record.Query, fromNow bool, wait time.Duration) (shown gateway.ChangesRequest, _ *api.Problem) {
	until := x.budget.began.Add(wait)
	time.Sleep(min(time.Until(until), time.Until(x.conn.nextPage)))
	if err := x.Caller.Gateway.AwaitTurnToFollow(x.Ctx, x.Caller.Session, q.Prefix); err != nil {
		return shown, api.ProblemOf(err)
	}
	began := time.Now()
	x.pass.Watching()
	if err := x.pass.Work(x.Ctx, min(feedWork+q.Limit*admission.ItemWork, maxFeedWork), nil); err != nil {
		return shown, overloaded
	}
	shown = gateway.ChangesRequest{Prefix: q.Prefix, After: q.After}
	page, err := x.Caller.Gateway.Commits(x.Ctx, q)
	if err == nil && len(page.Commits) == 0 && time.Now().Before(until) {
		if !page.More {
			shown.WaitedFrom = page.Through
		}
		page, err = x.awaitChanges(q, page, until)
	}
	if err != nil {
		return shown, api.ProblemOf(err)
	}
	if !page.More {
		x.conn.nextPage = began.Add(pageGap)
	}
	// That nothing has happened between now and now is no news.
	shown.Page, shown.Complete = page, !page.More && (!fromNow || wait > 0)
	return shown, nil
}

// awaitChanges goes on from an empty page. It returns the first that has a commit, or an empty one once there is no reason to wait.
func (x *Exchange) awaitChanges(q record.Query, page *record.Page, until time.Time) (*record.Page, error) {
	timeout := x.server.clock.Timeout
	answerBy := until.Add(max(timeout/2, x.budget.deadline().Sub(until)))
	ctx, cancel := context.WithDeadline(x.server.streams, answerBy)
	defer cancel()
	var idle admission.Stall
	if !x.server.admission.BeginIdle(&idle, &x.pass, followerBytes, closerFunc(cancel)) {
		return nil, overloaded
	}
	for len(page.Commits) == 0 && time.Now().Before(until) && ctx.Err() == nil && x.Caller.Grant.Holds() {
		q.After, q.Wait = page.Through, min(tokenInterval, time.Until(until))
		next, err := x.Caller.Gateway.Commits(ctx, q)
		// After a failure, answer with the last empty page: it is still true, and the next request is told
		// if the failure lasts. If the client has hung up, that page must not say that it is the last. It would
		// be recorded as a read, and count against the next agent that uses the session's name.
		if left := x.Caller.HungUp(); err != nil || left {
			page.More = page.More || left
			break
		}
		page = next
	}
	idle.End()
	x.budget.extend(time.Now().Add(min(timeout, time.Until(answerBy))))
	if !x.server.admission.Enter(&x.pass, x.Caller.Grant.Holder, x.Caller.Session) {
		return nil, overloaded
	}
	return page, nil
}

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}
