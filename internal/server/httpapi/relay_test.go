package httpapi_test

import (
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// A relay that passes bytes on keeps the Host that its client has written.
func TestARelayDoesNotBringTheNetworkToLoopback(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub(), AdminToken: "root", AllowedHosts: []string{"192.0.2.8"}})
	for _, host := range []string{"192.0.2.7:8080", "[2001:db8::1]"} {
		s.do("GET", "/v1/cluster", "", "Host: "+host).want(401, api.Unauthorized)
		s.do("GET", "/v1/cluster", "", "Host: "+host, asAdmin).ok()
	}
	for _, host := range []string{"127.0.0.2:8080", "[::1]", "0.0.0.0:7400", "192.0.2.8"} {
		s.do("GET", "/v1/cluster", "", "Host: "+host).ok()
	}
	serve(t, httpapi.Config{Gateway: newStub(), Tokens: edge.TokensOptional}).do("GET", "/v1/cluster", "", "Host: 192.0.2.7").ok()

	forged := s.do("GET", "/v1/admin/tokens", "", "Host: localhost")
	knownbug.Open(t, "KB26", forged.status == 401, "a relay's client that calls the node localhost got %d", forged.status)
}
