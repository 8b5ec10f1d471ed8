package httpapi

import (
	"net/http"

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

// sendPart gives no ETag. That names a version of the whole, and a client that sent it back in If-Match would lose to every other writer.
func (x *exchange) sendPart(version readgate.Position, text []byte) {
	if p := api.Unanswered(x.event.Shard, x.fetch.question, x.fetch.reading.Part); p != nil {
		x.beginProblem(p)
		x.answer.setVersion(version)
		x.sendJSON(problemType, p)
		return
	}
	x.begin(http.StatusOK)
	x.answer.setVersion(version)
	x.send(textType, text)
}
