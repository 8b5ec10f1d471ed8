package httpapi

import (
	"cmp"
	"net/http"

	"readgate/internal/server/api"
)

// maxTakeBytes bounds the body of a take.
const maxTakeBytes = 64 << 10

// take serves /v1/takes.
func (x *exchange) take() *api.Problem {
	body, p := x.readJSON(maxTakeBytes)
	if p != nil {
		return p
	}
	if x.change.take, p = api.DecodeTake(body); p != nil {
		return p
	}
	return x.commit(nil, x.change.take.Receipt)
}

func (x *exchange) beginTake() (p *api.Problem) {
	x.change.committing, p = x.caller.BeginTake(x.ctx, &x.batch.round, x.change.key, x.change.take)
	if p == nil {
		x.next.await(begun, (*exchange).answerTake)
	}
	return p
}

func (x *exchange) answerTake() *api.Problem {
	taken, p := x.caller.FinishTake(x.ctx, x.change.committing)
	if p != nil {
		return p
	}
	x.event.Shard = cmp.Or(taken.Shard, x.change.take.Shard)
	x.begin(http.StatusOK)
	x.answer.setVersion(taken.Position.Made())
	x.answer.setReplayed(x.caller.Outcome.Replayed)
	if taken.Observed != nil {
		x.answer.Set("Readgate-Observed", string(taken.Observed.WouldBe))
	}
	x.sendJSON(jsonType, taken)
	return nil
}
