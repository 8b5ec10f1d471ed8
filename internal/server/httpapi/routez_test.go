package httpapi_test

import (
	"testing"

	"readgate"
	"readgate/internal/server/httpapi"
)

func TestLoadBalancersAreTurnedAwayFromANodeThatIsSparedOrNotReady(t *testing.T) {
	yes, no := func() bool { return true }, func() bool { return false }
	spared := serve(t, httpapi.Config{Gateway: newStub(), Tokens: httpapi.TokensRequired, Ready: yes, Spared: yes})
	spared.do("GET", "/readyz", "").ok()
	spared.do("GET", "/routez", "").want(503, readgate.Unavailable)
	serve(t, httpapi.Config{Gateway: newStub(), Ready: no, Spared: no}).do("GET", "/routez", "").want(503, readgate.Unavailable)
}
