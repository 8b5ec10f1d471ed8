package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/urltext"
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

// changes answers GET /v1/changes with the next page of commits.
func (x *exchange) changes() *api.Problem {
	q, fromNow, p := x.feedQuery()
	if p != nil {
		return p
	}
	var wait time.Duration
	timeout := x.server.clock.Timeout
	if query := x.target.args(); query.Has("wait") {
		if wait, p = parseWait(string(query.Peek("wait")), timeout/2); p != nil {
			return p
		}
	}
	until := x.budget.began.Add(wait)
	time.Sleep(min(time.Until(until), time.Until(x.conn.nextPage)))
	if err := x.caller.Gateway.AwaitTurnToFollow(x.ctx, x.caller.Session, q.Prefix); err != nil {
		return api.ProblemOf(err)
	}
	began := time.Now()
	if err := x.pass.Work(x.ctx, min(feedWork+q.Limit*admission.ItemWork, maxFeedWork), nil); err != nil {
		return overloaded
	}
	shown := gateway.ChangesRequest{Prefix: q.Prefix, After: q.After}
	page, err := x.caller.Gateway.Commits(x.ctx, q)
	if err == nil && len(page.Commits) == 0 && time.Now().Before(until) {
		if !page.More {
			shown.WaitedFrom = page.Through
		}
		page, err = x.awaitChanges(q, page, until)
	}
	if err != nil {
		return api.ProblemOf(err)
	}
	if !page.More {
		x.conn.nextPage = began.Add(pageGap)
	}
	// That nothing has happened between now and now is no news.
	shown.Page, shown.Complete = page, !page.More && (!fromNow || wait > 0)
	x.answer.page = pages.Get().(*[]byte)
	if *x.answer.page, p = x.caller.ShowChanges(x.ctx, shown, (*x.answer.page)[:0]); p != nil {
		return p
	}
	if isGlance(x.req.Header) {
		x.caller.Withhold()
	}
	x.begin(http.StatusOK)
	x.send(jsonType, *x.answer.page)
	return nil
}

func (x *exchange) feedQuery() (q record.Query, fromNow bool, p *api.Problem) {
	if q.Prefix, p = urltext.Parameter(x.target.query, "prefix"); p != nil {
		return q, fromNow, p
	}
	if p := x.caller.MayFollow(q.Prefix); p != nil {
		return q, fromNow, p
	}
	if q.Limit, p = x.limit(api.DefaultPageCommits, record.MaxLimit); p != nil {
		return q, fromNow, p
	}
	since, p := urltext.Parameter(x.target.query, "since")
	if since = strings.Trim(since, `"`); p != nil || since == "" { // an ETag is a position too
		return q, fromNow, p
	}
	if fromNow = strings.EqualFold(since, "now"); fromNow {
		reach, err := x.caller.Gateway.RecordReach(x.ctx)
		if q.After = reach.Head; err != nil {
			return q, fromNow, api.ProblemOf(err)
		}
		return q, fromNow, nil
	}
	position, err := strconv.ParseUint(since, 10, 53)
	if q.After = readgate.Position(position); err != nil {
		return q, fromNow, api.Problemf(api.BadRequest, `%.40q is not a position: send the last page's "next" as since, or since=now.`, since)
	}
	return q, fromNow, nil
}

// awaitChanges goes on from an empty page. It returns the first that has a commit, or an empty one once there is no reason to wait.
func (x *exchange) awaitChanges(q record.Query, page *record.Page, until time.Time) (*record.Page, error) {
	timeout := x.server.clock.Timeout
	answerBy := until.Add(max(timeout/2, x.budget.deadline().Sub(until)))
	ctx, cancel := context.WithDeadline(x.server.streams, answerBy)
	defer cancel()
	var idle admission.Stall
	if !x.server.admission.BeginIdle(&idle, &x.pass, followerBytes, closerFunc(cancel)) {
		return nil, overloaded
	}
	for len(page.Commits) == 0 && time.Now().Before(until) && ctx.Err() == nil && x.caller.Grant.Holds() {
		q.After, q.Wait = page.Through, min(tokenInterval, time.Until(until))
		next, err := x.caller.Gateway.Commits(ctx, q)
		// After a failure, answer with the last empty page: it is still true, and the next request is told
		// if the failure lasts. If the client has hung up, that page must not say that it is the last. It would
		// be recorded as a read, and count against the next agent that uses the session's name.
		if left := x.caller.HungUp(); err != nil || left {
			page.More = page.More || left
			break
		}
		page = next
	}
	idle.End()
	x.budget.extend(time.Now().Add(min(timeout, time.Until(answerBy))))
	if !x.server.admission.Enter(&x.pass, x.caller.Grant.Holder, x.caller.Session) {
		return nil, overloaded
	}
	return page, nil
}

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}
