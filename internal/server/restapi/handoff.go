package restapi

import (
	"bytes"
	"net/http"
	"slices"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// maxHandoffBytes bounds the body of a launcher's request.
const maxHandoffBytes = 1 << 20

// Reset serves DELETE /v1/session.
func Reset(x *edge.Exchange) *api.Problem {
	body, p := readJSON(x, maxHandoffBytes)
	if p != nil {
		return p
	}
	naming, p := x.AwaitNaming()
	if p != nil {
		return p
	}
	args := x.Target.Args()
	if args.Del(naming.Query); args.Len() > 0 || !slices.Contains([]string{"", "{}", "null"}, string(bytes.TrimSpace(body))) {
		return api.Problemf(api.BadRequest, `Nothing was done, because a DELETE ends all reads, and takes no query or body: to keep some, POST {"keep": [names]} to /v1/session/reset.`)
	}
	return reset(x, nil)
}

// ResetKeeping serves /v1/session/reset.
func ResetKeeping(x *edge.Exchange) *api.Problem {
	body, p := readJSON(x, maxHandoffBytes)
	if p != nil {
		return p
	}
	keep, p := api.DecodeKeep(body)
	if p != nil {
		return p
	}
	return reset(x, keep)
}

func reset(x *edge.Exchange, keep []string) *api.Problem {
	key, p := x.IdempotencyKey()
	if p != nil {
		return p
	}
	if p := checkWhoseSession(x); p != nil {
		return p
	}
	replayed, p := x.Caller.Reset(x.Ctx, key, keep)
	if p != nil {
		return p
	}
	x.Begin(http.StatusNoContent)
	x.Answer.SetReplayed(replayed)
	x.Send("", nil)
	return nil
}

// CopyReads serves /v1/session/fork and /v1/session/join.
func CopyReads(x *edge.Exchange) *api.Problem {
	body, p := readJSON(x, maxHandoffBytes)
	if p != nil {
		return p
	}
	handoff, p := api.DecodeHandoff(body)
	if p != nil {
		return p
	}
	key, p := x.IdempotencyKey()
	if p != nil {
		return p
	}
	if p := checkWhoseSession(x, handoff.From); p != nil {
		return p
	}
	outcome, p := x.Caller.Copy(x.Ctx, key, handoff)
	if p != nil {
		return p
	}
	x.Begin(http.StatusOK)
	x.Answer.SetReplayed(outcome.Replayed)
	x.SendJSON(edge.JSONType, outcome.Copied)
	return nil
}
