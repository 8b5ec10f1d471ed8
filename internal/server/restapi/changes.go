package restapi

import (
	"net/http"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/urltext"
)

// Changes answers GET /v1/changes with the next page of commits.
func Changes(x *edge.Exchange) *api.Problem {
	q, fromNow, p := feedQuery(x)
	if p != nil {
		return p
	}
	wait, p := waitOf(&x.Target, x.Server().Config().Timeout/2)
	if p != nil {
		return p
	}
	shown, p := x.Follow(q, fromNow, wait)
	if p != nil {
		return p
	}
	page := x.Answer.Page()
	if *page, p = x.Caller.ShowChanges(x.Ctx, shown, *page); p != nil {
		return p
	}
	if edge.IsGlance(x.Req.Header) {
		x.Caller.Withhold()
	}
	x.Begin(http.StatusOK)
	x.Send(edge.JSONType, *page)
	return nil
}

func feedQuery(x *edge.Exchange) (q record.Query, fromNow bool, p *api.Problem) {
	if q.Prefix, p = urltext.Parameter(x.Target.Query, "prefix"); p != nil {
		return q, fromNow, p
	}
	if p := x.Caller.MayFollow(q.Prefix); p != nil {
		return q, fromNow, p
	}
	if q.Limit, p = limitOf(x, api.DefaultPageCommits, record.MaxLimit); p != nil {
		return q, fromNow, p
	}
	since, p := urltext.Parameter(x.Target.Query, "since")
	if since = strings.Trim(since, `"`); p != nil || since == "" { // an ETag is a position too
		return q, fromNow, p
	}
	if fromNow = strings.EqualFold(since, "now"); fromNow {
		reach, err := x.Caller.Gateway.RecordReach(x.Ctx)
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
