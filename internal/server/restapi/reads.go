// Package restapi is the front for plain HTTP: the handlers of the agents' routes under /v1. Each turns a request into a
// read, an intent or a call of package api, and renders the result. Follow a GET from Read, and a PUT from CommitOne.
//
// It keeps no state, and promises that a request which may mean something else than it would do is refused.
package restapi

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/urltext"
)

// DiffsPath is followed by a shard's name.
const DiffsPath = "/v1/diffs/"

// shardAfter returns the name that follows a route in the path.
func shardAfter(x *edge.Exchange, route string) (name string, p *api.Problem) {
	x.Event.Shard, p = urltext.Unescape(strings.TrimPrefix(x.Target.Path, route))
	return x.Event.Shard, p
}

// Read serves a GET or HEAD of a shard.
func Read(x *edge.Exchange) *api.Problem {
	shard, p := shardAfter(x, edge.ShardsPath)
	if p != nil {
		return p
	}
	if prefersOutline(x) {
		return readQuestion(x, readgate.Outline.Of(""), true)
	}
	read := edge.Read{Shard: shard, Glance: edge.IsGlance(x.Req.Header), Show: sendShard}
	if wanted := edge.ConditionOf(x.Req.Header); wanted != nil {
		read.Wanted = *wanted
	} else if !read.Glance && len(x.Req.Header.PeekAll("Prefer")) == 0 {
		edge.SetPrecedent(x, readPlain)
	}
	x.Caller.Dealt = true
	return x.Read(read)
}

// readPlain is Read for a GET that has no condition and no preference.
func readPlain(x *edge.Exchange, name string) (p *api.Problem) {
	if x.Event.Shard, p = urltext.Unescape(name); p != nil {
		return p
	}
	x.Caller.Dealt = true
	return x.Read(edge.Read{Shard: x.Event.Shard, Show: sendShard})
}

func sendShard(x *edge.Exchange, doc readgate.ShownDocument) *api.Problem {
	if !doc.Exists {
		p := api.Absent(x.Event.Shard)
		x.BeginProblem(p)
		x.Answer.SetVersion(doc.Version)
		x.SendJSON(edge.ProblemType, p)
		return nil
	}
	x.BeginShard(http.StatusOK, doc.Version)
	x.Send(cmp.Or(doc.ContentType, edge.TextType), doc.Content)
	return nil
}

// Diff serves the diff of a shard from a version that was read.
func Diff(x *edge.Exchange) *api.Problem {
	shard, p := shardAfter(x, DiffsPath)
	if p != nil {
		return p
	}
	from, err := strconv.ParseUint(string(x.Target.Args().Peek("from")), 10, 64)
	if err != nil {
		return api.Problemf(api.BadRequest, "The diff needs a version to start from: add ?from= and the version that you read.")
	}
	doc, diff, p := x.Caller.Diff(x.Ctx, shard, readgate.Shown(from))
	if edge.IsGlance(x.Req.Header) {
		x.Caller.Withhold()
	}
	switch {
	case p != nil:
		return p
	case diff == "":
		return sendShard(x, doc)
	default:
		x.Begin(http.StatusOK)
		x.Answer.SetVersion(doc.Version)
		x.Answer.SetNumber("Diff-From", from)
		x.Send("text/x-diff; charset=utf-8", []byte(diff))
	}
	return nil
}
