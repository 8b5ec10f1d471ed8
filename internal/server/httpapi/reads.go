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
	"readgate/internal/server/urltext"
)

const (
	shardsPath = "/v1/shards/"
	diffsPath  = "/v1/diffs/"
)

// A fetch is a read of one shard, from its round until its answer.
type fetch struct {
	wanted   readgate.Condition
	question readgate.Question
	glance   bool // see isGlance
	steered  bool // see prefersOutline
	reading  gateway.Reading
}

func (f *fetch) request(shard string) gateway.ReadRequest {
	return gateway.ReadRequest{Shard: shard, Question: f.question, Head: f.glance, Conditional: f.wanted.NoneMatch != nil}
}

// status returns that of the answer for a shard that exists. helps is false if
// the answer neither shows the content nor confirms a copy that the client has named.
func (f *fetch) status(version readgate.Shown) (status int, helps bool) {
	switch match, noneMatch := f.wanted.Match, f.wanted.NoneMatch; {
	case match != nil && !matches(match, version):
		return http.StatusPreconditionFailed, false
	case noneMatch != nil && matches(noneMatch, version) && f.reading.Held:
		return http.StatusNotModified, slices.Contains(noneMatch.List, readgate.Position(version))
	}
	return http.StatusOK, true
}

// shardAfter returns the name that follows a route in the path.
func (x *exchange) shardAfter(route string) (name string, p *api.Problem) {
	x.event.Shard, p = urltext.Unescape(strings.TrimPrefix(x.target.path, route))
	return x.event.Shard, p
}

// read serves a GET or HEAD of a shard, up to the round that records it.
func (x *exchange) read() *api.Problem {
	if _, p := x.shardAfter(shardsPath); p != nil {
		return p
	}
	if x.fetch.steered = x.prefersOutline(); x.fetch.steered {
		x.fetch.question = readgate.Outline.Of("")
	} else if wanted := x.condition(); wanted != nil {
		x.fetch.wanted = *wanted
	}
	x.fetch.glance = isGlance(x.req.Header)
	return x.inTurn(admission.ReadWork, (*exchange).beginRead)
}

func (x *exchange) beginRead() *api.Problem {
	p := x.caller.BeginRead(x.ctx, &x.batch.round, &x.fetch.reading, x.fetch.request(x.event.Shard))
	if p == nil {
		x.next.await(begun, (*exchange).answerRead)
	}
	return p
}

func (x *exchange) answerRead() *api.Problem {
	doc, p := x.caller.FinishRead(x.ctx, &x.fetch.reading)
	if p != nil {
		return p
	}
	if x.fetch.question != "" {
		x.sendPart(doc.Version, doc.Content)
		return nil
	}
	status, helps := x.fetch.status(doc.Version)
	if !doc.Exists || status == http.StatusOK {
		if x.target.s3 != nil {
			return x.sendObject(doc)
		}
		x.sendShard(x.event.Shard, doc)
		return nil
	}
	if !helps {
		x.caller.Withhold() // it counts all the same
	}
	if status == http.StatusPreconditionFailed {
		return api.Problemf(readgate.PreconditionFailed, "%q is not at a version named in If-Match: fetch it without that header.", x.event.Shard)
	}
	x.beginShard(status, doc.Version)
	x.send("", nil)
	return nil
}

func (x *exchange) beginShard(status int, version readgate.Shown) {
	x.begin(status)
	x.answer.setVersion(version)
	x.answer.SetETag(uint64(version))
	// A shard that holds HTML must not run as a page of the dashboard's origin.
	x.answer.Set("Content-Security-Policy", "sandbox")
}

func (x *exchange) sendShard(shard string, doc readgate.ShownDocument) {
	if !doc.Exists {
		p := api.Absent(shard)
		x.beginProblem(p)
		x.answer.setVersion(doc.Version)
		x.sendJSON(problemType, p)
		return
	}
	x.beginShard(http.StatusOK, doc.Version)
	x.send(cmp.Or(doc.ContentType, textType), doc.Content)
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
	doc, diff, p := x.caller.Diff(x.ctx, shard, readgate.Shown(from))
	if isGlance(x.req.Header) {
		x.caller.Withhold()
	}
	switch {
	case p != nil:
		return p
	case diff == "":
		x.sendShard(shard, doc)
	default:
		x.begin(http.StatusOK)
		x.answer.setVersion(doc.Version)
		x.answer.SetNumber("Diff-From", from)
		x.send("text/x-diff; charset=utf-8", []byte(diff))
	}
	return nil
}
