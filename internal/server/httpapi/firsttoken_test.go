package httpapi_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// An unreachableTable notes whether a request would have waited for it for longer than a limit.
type unreachableTable struct {
	*stub
	limit   time.Duration
	overran atomic.Bool
}

func (g *unreachableTable) Latest(ctx context.Context, _ string) (readgate.Document, readgate.Position, error) {
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > g.limit {
		g.overran.Store(true)
	}
	return readgate.Document{}, 0, errors.New("no quorum")
}

func TestTheFirstAdminTokenIsAnsweredInTimeWithoutTheTable(t *testing.T) {
	const timeout = 10 * time.Second
	g := &unreachableTable{stub: newStub(), limit: timeout}
	s := serve(t, httpapi.Config{Gateway: g, AdminToken: "root", Timeout: timeout}, mountOperatorsPages, func(server *httpapi.Server) {
		server.Admin.MountJSON("GET /v1/admin/late", func(*http.Request) (any, error) { return nil, api.Problemf(readgate.Unavailable, "Time is up.") })
	})
	s.do("GET", "/t/root/dashboard/diff", "").want(503, readgate.Unavailable)
	equal(t, "a wait beyond the timeout", g.overran.Load(), false)
	equal(t, "the answer of a request that has had its time", s.do("GET", "/t/root/v1/admin/late", "").want(503, readgate.Unavailable).problem.Detail, "Time is up.")
}
