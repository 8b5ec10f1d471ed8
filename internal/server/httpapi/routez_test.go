package httpapi_test

import (
	"sync/atomic"
	"testing"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// unwellFor returns the check of a node that has some reasons.
func unwellFor(codes ...node.ReasonCode) func(node.Effect) node.Reasons {
	var reasons node.Reasons
	for _, code := range codes {
		reasons = append(reasons, node.Reason{Code: code})
	}
	return reasons.With
}

func TestLoadBalancersAreTurnedAwayFromANodeThatIsSparedOrCannotServe(t *testing.T) {
	yes, no := func() bool { return true }, func() bool { return false }
	spared := serve(t, httpapi.Config{Gateway: newStub(), Tokens: edge.TokensRequired, Spared: yes})
	spared.do("GET", "/readyz", "").ok()
	spared.do("GET", "/routez", "").want(503, readgate.Unavailable)

	for _, code := range []node.ReasonCode{node.NoLeader, node.AwaitsRestore, node.DiskStalled} {
		s := serve(t, httpapi.Config{Gateway: newStub(), Check: unwellFor(code), Spared: no})
		s.do("GET", "/readyz", "").want(503, readgate.Unavailable)
		s.do("GET", "/routez", "").want(503, readgate.Unavailable)
	}
	copying := serve(t, httpapi.Config{Gateway: newStub(), Check: unwellFor(node.CatchingUp), Spared: no})
	copying.do("GET", "/readyz", "").want(503, readgate.Unavailable)
	copying.do("GET", "/routez", "").ok()
}

func TestAPodIsReadyOnceItHasCaughtUpAndWhileItServes(t *testing.T) {
	var reason atomic.Value
	check := func(e node.Effect) node.Reasons { return unwellFor(reason.Load().(node.ReasonCode))(e) }
	s := serve(t, httpapi.Config{Gateway: newStub(), Check: check, Spared: func() bool { return true }})
	for _, step := range []struct {
		reason node.ReasonCode
		ready  bool
	}{{node.NotJoined, false}, {node.CatchingUp, false}, {node.NotVoting, false}, {node.DiskFull, true}, {node.CatchingUp, true}, {node.NoLeader, false}} {
		if reason.Store(step.reason); step.ready {
			s.do("GET", "/servez", "").ok()
		} else {
			s.do("GET", "/servez", "").want(503, readgate.Unavailable)
		}
	}
}
