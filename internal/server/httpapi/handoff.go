package httpapi

import (
	"bytes"
	"net/http"
	"slices"

	"readgate/internal/server/api"
)

// maxHandoffBytes bounds the body of a launcher's request.
const maxHandoffBytes = 1 << 20

// reset serves DELETE /v1/session.
func (x *exchange) reset() *api.Problem {
	body, p := x.readJSON(maxHandoffBytes)
	if p != nil {
		return p
	}
	naming, p := x.server.identity.AwaitNaming(x.ctx, x.head().Route, identifying{x})
	if p != nil {
		return p
	}
	args := x.target.args()
	if args.Del(naming.Query); args.Len() > 0 || !slices.Contains([]string{"", "{}", "null"}, string(bytes.TrimSpace(body))) {
		return api.Problemf(api.BadRequest, `Nothing was done, because a DELETE ends all reads, and takes no query or body: to keep some, POST {"keep": [names]} to /v1/session/reset.`)
	}
	return x.resetKeeping(nil)
}

// compact serves /v1/session/reset.
func (x *exchange) compact() *api.Problem {
	body, p := x.readJSON(maxHandoffBytes)
	if p != nil {
		return p
	}
	keep, p := api.DecodeKeep(body)
	if p != nil {
		return p
	}
	return x.resetKeeping(keep)
}

func (x *exchange) resetKeeping(keep []string) *api.Problem {
	key, p := x.idempotencyKey()
	if p != nil {
		return p
	}
	if p := x.checkWhoseSession(); p != nil {
		return p
	}
	replayed, p := x.caller.Reset(x.ctx, key, keep)
	if p != nil {
		return p
	}
	x.begin(http.StatusNoContent)
	x.answer.setReplayed(replayed)
	x.send("", nil)
	return nil
}

// copyReads serves /v1/session/fork and /v1/session/join.
func (x *exchange) copyReads() *api.Problem {
	body, p := x.readJSON(maxHandoffBytes)
	if p != nil {
		return p
	}
	handoff, p := api.DecodeHandoff(body)
	if p != nil {
		return p
	}
	key, p := x.idempotencyKey()
	if p != nil {
		return p
	}
	if p := x.checkWhoseSession(handoff.From); p != nil {
		return p
	}
	outcome, p := x.caller.Copy(x.ctx, key, handoff)
	if p != nil {
		return p
	}
	x.begin(http.StatusOK)
	x.answer.setReplayed(outcome.Replayed)
	x.sendJSON(jsonType, outcome.Copied)
	return nil
}
