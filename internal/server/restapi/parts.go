package restapi

import (
	"net/http"
	"regexp"
	"slices"

	"readgate"
	"readgate/internal/gateway/part"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// PartsPath is followed by a shard's name.
const PartsPath = "/v1/parts/"

// ReadPart serves a GET or HEAD of a part.
func ReadPart(x *edge.Exchange) *api.Problem {
	if _, p := shardAfter(x, PartsPath); p != nil {
		return p
	}
	var question readgate.Question
	args := x.Target.Args()
	for _, kind := range part.Kinds {
		for _, text := range args.PeekMulti(string(kind)) {
			if p := api.Ask(&question, kind, string(text)); p != nil {
				return p
			}
		}
	}
	if question == "" {
		return api.Problemf(api.BadRequest, "The request names no part: add ?outline, ?section=HEADING, ?pointer=/a/b or ?lines=TEXT, percent-encoded.")
	}
	return readQuestion(x, question, false)
}

// readQuestion reads a part. steered is set if the request was for the whole; see prefersOutline.
func readQuestion(x *edge.Exchange, question readgate.Question, steered bool) *api.Problem {
	return x.Read(edge.Read{Shard: x.Event.Shard, Question: question, Glance: edge.IsGlance(x.Req.Header), Show: func(x *edge.Exchange, doc readgate.ShownDocument) *api.Problem {
		sendPart(x, question, steered, doc.Version, doc.Content)
		return nil
	}})
}

// outlinePreference matches that preference in a Prefer header (RFC 7240).
var outlinePreference = regexp.MustCompile(`(?i)(?:^|,)\s*outline\s*(?:$|[,;])`)

const outlineHint = "This is only the outline, because others change this shard often. GET it under /v1/parts/ with ?section=HEADING, ?pointer=/a/b or ?lines=TEXT " +
	"for the part that you need, which you may then edit. ?whole on this URL gives all of it, but then any change by anyone rejects your next write.\n"

// prefersOutline reports whether a request for a whole shard is to get its outline, as MCP's read
// does. Once a session has read all of a busy shard, any change to it rejects the session's
// commits. So a launcher can send Prefer: outline on behalf of agents that know how to read parts.
func prefersOutline(x *edge.Exchange) bool {
	if !x.Caller.Gateway.InParts(x.Event.Shard) || !slices.ContainsFunc(x.Req.Header.PeekAll("Prefer"), outlinePreference.Match) {
		return false
	}
	return !x.Target.Mounted && !x.Target.Args().Has("whole") // a mount has no way to ask for anything else
}

// sendPart gives no ETag. That names a version of the whole, and a client that sent it back in If-Match would lose to every other writer.
func sendPart(x *edge.Exchange, question readgate.Question, steered bool, version readgate.Shown, text []byte) {
	if p := api.Unanswered(x.Event.Shard, question, x.Reading().Part); p != nil {
		if steered && p.Code == api.WrongFormat {
			p.Detail += " For the whole, add ?whole to this URL."
		}
		x.BeginProblem(p)
		showSteering(x, steered)
		x.Answer.SetVersion(version)
		x.SendJSON(edge.ProblemType, p)
		return
	}
	x.Begin(http.StatusOK)
	x.Answer.SetVersion(version)
	if showSteering(x, steered); steered {
		text = append([]byte(outlineHint), text...)
	}
	x.Send(edge.TextType, text)
}

func showSteering(x *edge.Exchange, steered bool) {
	if steered {
		x.Answer.Set("Preference-Applied", "outline")
	}
}
