package httpapi

import (
	"errors"
	"path"
	"strings"
	"time"

	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// lookUpToken returns what the request's token allows now, which may be long after its first byte.
func (x *exchange) lookUpToken() (*access.Grant, *api.Problem) {
	tokens, now := x.server.tokens, time.Now()
	if grant := tokens.Known(x.token.value, now); grant != nil {
		return grant, nil
	}
	x.GoAlone()
	if !x.req.Header.IsGet() {
		x.arrive()
	}
	authenticate := tokens.Authenticate
	if x.req.Header.IsGet() && showsHealth(x.target.path) {
		authenticate = tokens.LastKnown
	}
	asked, restoring := time.Now(), x.server.cfg.Gateway.Restoring()
	grant, err := authenticate(x.ctx, x.token.value, now)
	x.budget.charge(asked)
	switch {
	case (errors.Is(err, access.ErrUnknownToken) || errors.Is(err, access.ErrSuspendedToken)) && restoring != nil && !beneathAny(x.target.path, commandsPaths) && !beneathAny(x.target.path, operatorsPaths):
		return nil, api.ProblemOf(restoring) // the restore may bring the token
	case errors.Is(err, access.ErrUnknownToken):
		return nil, api.Problemf(api.Unauthorized, "The token in %s is unknown or revoked: stop and ask your operator for a new one.", x.token.source)
	case errors.Is(err, access.ErrSuspendedToken):
		return nil, api.Problemf(api.Unauthorized, "The token in %s is suspended since the cluster was restored: stop and ask your operator to resume it.", x.token.source)
	case errors.Is(err, access.ErrExpiredToken):
		return nil, api.Problemf(api.Unauthorized, "The token in %s has expired: stop and ask your operator for a new one.", x.token.source)
	case err != nil:
		return nil, api.ProblemOf(err)
	}
	return grant, nil
}

const metricsPath = "/metrics"

// showsHealth reports whether a path is one that operators need while the cluster
// has no quorum. None of them changes anything, or shows a shard's content.
func showsHealth(p string) bool {
	switch p {
	case metricsPath, "/v1/cluster", "/dashboard", "/dashboard/", "/dashboard/overview":
		return true
	}
	return strings.HasPrefix(p, "/dashboard/") && path.Ext(p) != "" // the page's files
}

// mayOperate reports whether the caller may use the operators' path that it asks for.
func (x *exchange) mayOperate() bool {
	return x.caller.Grant.Admin || x.caller.Grant.Metrics && x.target.path == metricsPath
}

// confirmToken runs once a body has arrived and the clock has been started again.
// An upload may take a minute, in which its token may be revoked or expire.
func (x *exchange) confirmToken() *api.Problem {
	if x.token.value == "" {
		return nil
	}
	_, p := x.lookUpToken()
	return p
}
