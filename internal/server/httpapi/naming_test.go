package httpapi_test

import (
	"sync/atomic"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/server/httpapi"
)

func named(naming cluster.Naming) func() (cluster.Naming, bool) {
	return func() (cluster.Naming, bool) { return naming, true }
}

func TestNoSessionIsNamedBeforeTheClustersWayIsKnown(t *testing.T) {
	var looks atomic.Int32
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, Naming: func() (cluster.Naming, bool) {
		if looks.Add(1) < 3 {
			return cluster.Naming{}, false
		}
		return cluster.Naming{From: cluster.FromAddress}, true
	}})
	s.do("GET", "/v1/shards/a", "", basic("fleet", "old")).ok()
	equal(t, "session", (<-g.reads).Session, "127.0.0.1")
}
