package httpapi_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/server/edge"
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
		return byAddress, true
	}})
	s.do("GET", "/v1/shards/a", "", basic("fleet", "old")).ok()
	equal(t, "session", (<-g.reads).Session, "127.0.0.1")
}

func TestTheWaitForTheNamingCountsAgainstTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := &tokenTable{stub: newStub(), deadlines: make(chan time.Time, 1)}, time.Now()
		dial := servePipes(t, httpapi.Config{Gateway: g, Tokens: edge.TokensOptional, Naming: func() (cluster.Naming, bool) {
			return cluster.Naming{}, time.Since(began) > 3*time.Second
		}})
		answerOn(t, dial(head("PUT /s/a/v1/shards/a", "Content-Length: 4")+"text")).ok()
		if allowed := (<-g.deadlines).Sub(began); allowed > timing.AnswerWithin {
			t.Errorf("the commit could have taken %v", allowed)
		}
	})
}
