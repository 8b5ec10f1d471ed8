package httpapi_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

var byAddress = cluster.Naming{From: cluster.FromAddress, Networks: "127.0.0.0/8"}

func TestOnlyListedNetworksNameSessions(t *testing.T) {
	const storedAsEitherAddress = cluster.SessionSource(4) // by format 6
	for naming, want := range map[cluster.Naming]struct{ ipv4, ipv6 bool }{
		byAddress: {true, false},
		{From: cluster.FromAddress, Networks: "::1"}:                 {false, true},
		{From: cluster.FromAddress}:                                  {false, false},
		{From: storedAsEitherAddress}:                                {false, false},
		{From: storedAsEitherAddress, Networks: "127.0.0.0/8,::/64"}: {true, true},
	} {
		g := newStub()
		s := serve(t, httpapi.Config{Gateway: g, Naming: named(naming)})
		second, err := net.Listen("tcp6", "[::1]:0")
		if err != nil {
			t.Skip("this host has no IPv6:", err)
		}
		go func() { _ = s.Serve(second) }() // until the server is shut down
		overIPv6 := *s
		overIPv6.url = "http://" + second.Addr().String()
		for _, client := range []struct {
			*site
			address string
			named   bool
		}{{s, "127.0.0.1", want.ipv4}, {&overIPv6, "::1", want.ipv6}} {
			client.do("PUT", "/s/ann/v1/shards/a", "").ok()
			equal(t, "the session that the URL names", (<-g.commits).Session, "ann")
			if a := client.do("PUT", "/v1/shards/a", ""); client.named {
				a.ok()
				equal(t, "session", (<-g.commits).Session, client.address)
			} else if detail := a.want(400, api.NoSession).problem.Detail; !strings.Contains(detail, "--session-networks") {
				t.Errorf("the refusal does not name its cause: %s", detail)
			}
		}
	}
}

func TestAnAgentsSecondAddressGivesItNoSecondSession(t *testing.T) {
	s := serveNode(t, httpapi.Config{Naming: named(cluster.Naming{From: cluster.FromAddress, Networks: "127.0.0.1"})})
	second, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", s.addr)
	if err != nil {
		t.Skip(err) // only Linux has more than one address on loopback
	}
	defer second.Close()

	s.do("PUT", annsShards+"budget", "900").ok()
	s.do("GET", "/v1/shards/budget", "").ok()
	s.do("PUT", annsShards+"budget", "300").ok()
	_, _ = io.WriteString(second, head("PUT /v1/shards/plan", "Content-Length: 9")+"spend 900")
	answerOn(t, second).want(http.StatusBadRequest, api.NoSession)
}
