package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/storage/delta"
)

const (
	shardsPath = "/v1/shards/"
	diffsPath  = "/v1/diffs/"
)

// A fetch is a read of one shard, from its round until its answer.
type fetch struct {
	wanted  *readgate.Condition
	reading gateway.Reading
}

// shardAfter returns the name that follows a route in the path.
func (x *exchange) shardAfter(route string) (name string, p *api.Problem) {
	x.event.Shard, p = unescape(strings.TrimPrefix(x.target.path, route))
	return x.event.Shard, p
}

// read serves a GET or HEAD of a shard, up to the round that records it.
func (x *exchange) read() *api.Problem {
	if _, p := x.shardAfter(shardsPath); p != nil {
		return p
	}
	x.fetch.wanted = x.condition()
	return x.inTurn(admission.ReadWork, (*exchange).beginRead)
}

func (x *exchange) beginRead() *api.Problem {
	p := x.caller.BeginRead(x.ctx, &x.batch.round, &x.fetch.reading, gateway.ReadRequest{Shard: x.event.Shard, Head: x.req.IsHead})
	if p == nil {
		x.next.then((*exchange).answerRead)
	}
	return p
}

func (x *exchange) answerRead() *api.Problem {
	shard, condition := x.event.Shard, x.fetch.wanted
	doc, content, p := x.caller.FinishRead(x.ctx, &x.fetch.reading)
	switch {
	case p != nil:
		return p
	case doc.Exists && condition != nil && condition.Match != nil && !matches(condition.Match, doc.Version):
		x.caller.Settle(false) // it counts, but the agent has not seen the content
		return api.Problemf(readgate.PreconditionFailed, "%q is not at a version named in If-Match: fetch it without that header.", shard)
	case doc.Exists && condition != nil && condition.NoneMatch != nil && matches(condition.NoneMatch, doc.Version):
		if !slices.Contains(condition.NoneMatch.List, doc.Version) {
			x.caller.Settle(false) // "*" proves no content held, and none is shown
		}
		x.beginShard(http.StatusNotModified, doc.Version)
		x.send("", nil)
	default:
		x.sendShard(shard, doc, content)
	}
	return nil
}

func (x *exchange) beginShard(status int, version readgate.Position) {
	x.begin(status)
	x.answer.setVersion(version)
	x.answer.SetETag(uint64(version))
	// A shard that holds HTML must not run as a page of the dashboard's origin.
	x.answer.Set("Content-Security-Policy", "sandbox")
}

func (x *exchange) sendShard(shard string, doc readgate.Document, content delta.Body) {
	if !doc.Exists {
		p := api.Absent(shard)
		x.beginProblem(p)
		x.answer.setVersion(doc.Version)
		x.sendJSON(problemType, p)
		return
	}
	x.beginShard(http.StatusOK, doc.Version)
	x.sendBody(cmp.Or(doc.ContentType, textType), content)
}

func (x *exchange) diff() *api.Problem {
	shard, p := x.shardAfter(diffsPath)
	if p != nil {
		return p
	}
	from, err := strconv.ParseUint(string(x.target.args().Peek("from")), 10, 64)
	if err != nil {
		return api.Problemf(api.BadRequest, "The diff needs a version to start from: add ?from= and the version that you read.")
	}
	doc, diff, p := x.caller.Diff(x.ctx, shard, readgate.Position(from))
	switch {
	case p != nil:
		return p
	case diff == "":
		x.sendShard(shard, doc, delta.Whole(doc.Content))
	default:
		x.begin(http.StatusOK)
		x.answer.setVersion(doc.Version)
		x.answer.SetNumber("Diff-From", from)
		x.send("text/x-diff; charset=utf-8", []byte(diff))
	}
	return nil
}

func (x *exchange) session() *api.Problem {
	memory, p := x.memory()
	if p != nil {
		return p
	}
	x.begin(http.StatusOK)
	x.sendJSON(jsonType, memory)
	return nil
}
