package httpapi

import (
	"net/http"
	"regexp"
	"slices"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/part"
	"readgate/internal/server/api"
)

const partsPath = "/v1/parts/"

// readPart serves a GET or HEAD of a part, up to the round that records it.
func (x *exchange) readPart() *api.Problem {
	if _, p := x.shardAfter(partsPath); p != nil {
		return p
	}
	args := x.target.args()
	for _, kind := range part.Kinds {
		for _, text := range args.PeekMulti(string(kind)) {
			if p := api.Ask(&x.fetch.question, kind, string(text)); p != nil {
				return p
			}
		}
	}
	if x.fetch.question == "" {
		return api.Problemf(api.BadRequest, "The request names no part: add ?outline, ?section=HEADING, ?pointer=/a/b or ?lines=TEXT, percent-encoded.")
	}
	x.fetch.glance = isGlance(x.req.Header)
	return x.inTurn(admission.ReadWork, (*exchange).beginRead)
}

// outlinePreference matches that preference in a Prefer header (RFC 7240).
var outlinePreference = regexp.MustCompile(`(?i)(?:^|,)\s*outline\s*(?:$|[,;])`)

const outlineHint = "This is only the outline, because others change this shard often. GET it under /v1/parts/ with ?section=HEADING, ?pointer=/a/b or ?lines=TEXT " +
	"for the part that you need, which you may then edit. ?whole on this URL gives all of it, but then any change by anyone rejects your next write.\n"

// prefersOutline reports whether a request for a whole shard is to get its outline, as MCP's read
// does. Once a session has read all of a busy shard, any change to it rejects the session's
// commits. So a launcher can send Prefer: outline on behalf of agents that know how to read parts.
func (x *exchange) prefersOutline() bool {
	if !x.caller.Gateway.InParts(x.event.Shard) || !slices.ContainsFunc(x.req.Header.PeekAll("Prefer"), outlinePreference.Match) {
		return false
	}
	return !x.target.mounted && !x.target.args().Has("whole") // a mount has no way to ask for anything else
}

// sendPart gives no ETag. That names a version of the whole, and a client that sent it back in If-Match would lose to every other writer.
func (x *exchange) sendPart(version readgate.Shown, text []byte) {
	if p := api.Unanswered(x.event.Shard, x.fetch.question, x.fetch.reading.Part); p != nil {
		if x.fetch.steered && p.Code == api.WrongFormat {
			p.Detail += " For the whole, add ?whole to this URL."
		}
		x.beginProblem(p)
		x.showSteering()
		x.answer.setVersion(version)
		x.sendJSON(problemType, p)
		return
	}
	x.begin(http.StatusOK)
	x.answer.setVersion(version)
	if x.showSteering(); x.fetch.steered {
		text = append([]byte(outlineHint), text...)
	}
	x.send(textType, text)
}

func (x *exchange) showSteering() {
	if x.fetch.steered {
		x.answer.Set("Preference-Applied", "outline")
	}
}
