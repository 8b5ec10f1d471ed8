package operator

import (
	"cmp"
	"net/http"

	"readgate"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// resetSession ends all the reads of the session that an operator names. It
// refuses one that has none, since a mistyped name would seem to have worked.
func (o *routes) resetSession(r *http.Request, grant *access.Grant) (any, error) {
	request := adminapi.ResetRequest(r)
	request.Scope, request.MustHaveRead = readgate.ScopeOfCluster, true
	request.Key = cmp.Or(r.Header.Get("Idempotency-Key"), r.Header.Get(CommandKeyHeader))
	var err error
	if request.Session, err = o.sessionOf(r, grant); err != nil {
		return nil, err
	}
	if _, err = o.Reset(r.Context(), request); codeOf(err) == readgate.NotRead {
		return nil, api.Problemf(api.NotFound, "No read counts for %.300q, so there is nothing to reset. If its agent uses a token, its name is holder/name.", request.Session)
	}
	return nil, err
}
