package api

import (
	"cmp"
	"context"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
)

// A Handoff is the request of a fork or a join.
type Handoff struct {
	From string   `json:"from"`
	Only []string `json:"only"`
}

// DecodeHandoff reads the JSON form of a fork or a join.
func DecodeHandoff(body []byte) (h Handoff, _ *Problem) {
	return h, DecodeJSON(WithoutBOM(body), &h, `Nothing was copied, because the body does not name a session (%s): send UTF-8 JSON such as {"from": "parent"}.`)
}

// DecodeKeep reads the JSON form of a reset that keeps reads. The names that it returns are not nil.
func DecodeKeep(body []byte) ([]string, *Problem) {
	const advice = `Nothing was done, because the body does not say which reads to keep (%s): send UTF-8 JSON such as {"keep": ["plans/launch.md"]}.`
	var request struct {
		Keep []string `json:"keep"`
	}
	p := DecodeJSON(WithoutBOM(body), &request, advice)
	if p == nil && request.Keep == nil {
		p = Problemf(BadRequest, advice, `it lacks "keep"`)
	}
	return request.Keep, p
}

// Reset declares that the agent's memory is gone, but for the shards and listings to keep. Only with nil does it mend a pruned session.
func (c *Caller) Reset(ctx context.Context, key string, keep []string) (replayed bool, p *Problem) {
	if p := c.mayLaunch(key); p != nil {
		return false, p
	}
	request := c.launching(key)
	if request.Keep, p = subjectsNamed(keep); p != nil {
		return false, p
	}
	replayed, err := c.Gateway.Reset(ctx, request)
	if err != nil {
		return false, c.unanswered(err)
	}
	return replayed, nil
}

// Copy declares that the agent has been told what another of the same holder has read.
func (c *Caller) Copy(ctx context.Context, key string, h Handoff) (readgate.Outcome, *Problem) {
	only, p := subjectsNamed(h.Only)
	if p = cmp.Or(c.mayLaunch(key), c.checkSecret(h.From), p); p != nil {
		return readgate.Outcome{}, p
	}
	from := c.Grant.Qualify(h.From)
	switch {
	case !access.ValidSession(h.From):
		p = Problemf(BadRequest, `Nothing was copied: give "from" the name of the session whose reads to copy, which is 1 to %d bytes without control characters.`, readgate.MaxNameBytes)
	case from == c.Session:
		p = Problemf(BadRequest, `Nothing was copied, because "from" is this same session: send a fork as the child, from its parent, and a join as the parent, from its child.`)
	case c.Grant.Session != "":
		p = Problemf(Forbidden, "Nothing was copied, because your token is for the session %q alone: use one that names no session.", c.Grant.Session)
	}
	if p != nil {
		return readgate.Outcome{}, p
	}
	outcome, err := c.Gateway.Copy(ctx, gateway.CopyRequest{ResetRequest: c.launching(key), From: from, Only: only})
	if err != nil {
		return readgate.Outcome{}, c.unanswered(err)
	}
	return outcome, nil
}

func (c *Caller) mayLaunch(key string) *Problem {
	if p := c.HasSession(); p != nil {
		return p
	}
	if !c.Grant.MayReset() {
		return Problemf(Forbidden, "Your token may not do this: carry on with the session as it is.")
	}
	return checkKey(key)
}

func (c *Caller) launching(key string) gateway.ResetRequest {
	return gateway.ResetRequest{
		Session: c.Session, Named: c.Named, Scope: c.Scope, Key: key,
		Arrived: c.Arrived, Arrival: c.Arrival, HungUp: c.HungUp, Quiet: c.Quiet, Right: c.Grant,
	}
}

// subjectsNamed takes a prefix for its listing, and any other name for a shard. It returns nil only for nil.
func subjectsNamed(names []string) ([]readgate.Subject, *Problem) {
	if names == nil {
		return nil, nil
	}
	subjects := make([]readgate.Subject, len(names))
	for i, name := range names {
		if subjects[i] = (readgate.Subject{Name: name, Listing: readgate.ValidPrefix(name)}); !subjects[i].Listing {
			if p := checkShard(name); p != nil {
				return nil, p
			}
		}
	}
	return subjects, nil
}
