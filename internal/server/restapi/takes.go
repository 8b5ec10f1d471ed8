package restapi

import (
	"net/http"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// maxTakeBytes bounds the body of a take.
const maxTakeBytes = 64 << 10

// Take serves /v1/takes.
func Take(x *edge.Exchange) *api.Problem {
	body, p := readJSON(x, maxTakeBytes)
	if p != nil {
		return p
	}
	take, p := api.DecodeTake(body)
	if p != nil {
		return p
	}
	return x.Commit(edge.Intent{Take: take, Receipt: take.Receipt, ShowTake: sendTaken})
}

func sendTaken(x *edge.Exchange, taken api.Taken) {
	x.Begin(http.StatusOK)
	x.Answer.SetVersion(taken.Position.Made())
	x.Answer.SetReplayed(x.Caller.Outcome.Replayed)
	if taken.Observed != nil {
		x.Answer.Set("Readgate-Observed", string(taken.Observed.WouldBe))
	}
	x.SendJSON(edge.JSONType, taken)
}
