package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

// A pipedNode is a real node that requires tokens, and serves on the fake clock.
type pipedNode struct {
	*httpapi.Server
	t    *testing.T
	dial func(text string) net.Conn
}

func pipeNode(t *testing.T, n *node.Node, timeout time.Duration) *pipedNode {
	server := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Remove: n.Remove, Tokens: edge.TokensRequired, AdminToken: "root", Timeout: timeout})
	operator.Mount(server.Admin, n)
	return &pipedNode{server, t, listenOnPipes(t, server)}
}

// send starts a request.
func (n *pipedNode) send(line, body, bearer string, headers ...string) net.Conn {
	c := n.dial("")
	n.t.Cleanup(func() { _ = c.Close() })
	go fmt.Fprint(c, head(line, append(headers, bearer, fmt.Sprint("Content-Length: ", len(body)))...)+body)
	synctest.Wait()
	return c
}

func (n *pipedNode) do(line, body, bearer string) answer {
	n.t.Helper()
	return answerOn(n.t, n.send(line, body, bearer))
}

// issue returns the header of a token with every right, and a function that revokes it. It expires after lasting, unless that is 0.
func (n *pipedNode) issue(lasting time.Duration) (bearer string, revoke func()) {
	n.t.Helper()
	grant := `{"holder": "ann", "admin": true}`
	if lasting > 0 {
		grant = fmt.Sprintf(`{"holder": "ann", "admin": true, "expires": %q}`, time.Now().Add(lasting).Format(time.RFC3339Nano))
	}
	token := decode[adminapi.IssuedToken](n.do("POST /v1/admin/tokens", grant, asAdmin).ok())
	return "Authorization: Bearer " + token.Secret, func() { n.do("DELETE /v1/admin/tokens/"+token.ID, "", asAdmin).want(204, "") }
}

func withOneNode(t *testing.T, test func(*testing.T, *pipedNode)) {
	synctest.Test(t, func(t *testing.T) { test(t, pipeNode(t, nodetest.Start(t, nodetest.Options{}).Nodes[0], 0)) })
}

func TestSlowHeadersDoNotOutliveTheirToken(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.do("PUT /s/a/v1/shards/a", "", asAdmin).ok()
		for _, line := range []string{"GET /s/a/v1/shards/a", "DELETE /s/a/v1/shards/a", "DELETE /s/a/v1/session", "DELETE /v1/admin/shard?name=a"} {
			bearer, _ := n.issue(time.Second)
			request := head(line, bearer)
			c := n.dial(request[:len(request)-2])
			time.Sleep(2 * time.Second)
			fmt.Fprint(c, "\r\n")
			answerOn(t, c).want(401, api.Unauthorized)
		}
	})
}

func TestAStreamEndsWithItsToken(t *testing.T) {
	s := serveGuarded(t)
	const shards = 16 // more than sockets hold
	for i := range shards {
		s.do("PUT", fmt.Sprint("/s/a/v1/shards/", i), strings.Repeat("x", 1<<20), asAdmin).ok()
	}
	for _, path := range []string{operator.BackupPath, operator.ExportPath} {
		token := s.issue(`{"holder": "ann", "admin": true}`)
		stream, err := http.ReadResponse(s.dial(head("GET "+path, "Authorization: Bearer "+token.Secret)).in, nil)
		if err != nil {
			t.Fatal(err)
		}
		s.do("DELETE", "/v1/admin/tokens/"+token.ID, "", asAdmin).want(204, "")
		if got, err := io.Copy(io.Discard, stream.Body); err == nil || got >= shards<<20 {
			t.Errorf("%s sent %d bytes after its token was revoked, and ended with %v", path, got, err)
		}
		stream.Body.Close()
	}
}

func TestAWaitEndsWithItsToken(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		expiring, _ := n.issue(10 * time.Second)
		revoked, revoke := n.issue(0)
		first, second := n.send("GET /s/a/v1/session?wait=300", "", revoked), n.send("GET /s/a/v1/session?wait=300", "", expiring)
		began := time.Now()
		time.Sleep(time.Second)
		revoke()
		answerOn(t, first).want(401, api.Unauthorized)
		answerOn(t, second).want(401, api.Unauthorized)
		equal(t, "whether they ended with their tokens", time.Since(began) < 11*time.Second, true)
	})
}

func TestARequestThatWaitsForTheClusterDoesNotOutliveItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		n := pipeNode(t, c.Nodes[0], time.Minute)
		bearer, _ := n.issue(time.Second)
		release := c.Nodes[0].Gateway().HoldCommits()
		held := []net.Conn{
			n.send("PUT /s/a/v1/shards/a", "", bearer, "Idempotency-Key: k"), n.send("PUT /s/b/v1/shards/a", "", bearer),
			n.send("PUT "+operator.ShardPath+"?name=a", "", bearer),
		}
		time.Sleep(2 * time.Second)
		release()
		for _, c := range held {
			answerOn(t, c).want(401, api.Unauthorized)
		}
		n.do("GET /s/a/v1/shards/a", "", asAdmin).want(404, api.NotFound)
	})
}

func TestAReadThatIsHeldDoesNotOutliveItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &tokenTable{stub: newStub(), rights: fmt.Sprintf(`"admin": true, "expires": %q`, time.Now().Add(time.Second).Format(time.RFC3339))}
		g.hold = make(chan struct{})
		c := servePipes(t, httpapi.Config{Gateway: g})(head("GET /t/rg_secret/s/a/v1/shards/a"))
		time.Sleep(2 * time.Second)
		close(g.hold)
		answerOn(t, c).want(401, api.Unauthorized)
		equal(t, "delivered", <-g.settled, false)
	})
}

func TestALateAnswerOfAnOperatorsRouteIsNotShownToAnEndedToken(t *testing.T) {
	withOneNode(t, func(_ *testing.T, n *pipedNode) {
		n.Admin.MountJSON("GET /slow", func(*http.Request) (any, error) {
			time.Sleep(2 * time.Second)
			return "a secret", nil
		})
		bearer, _ := n.issue(time.Second)
		n.do("GET /slow", "", bearer).want(401, api.Unauthorized)
	})
}

func TestARevocationReturnsOnlyWhenNoNodeHonoursTheToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		leader := c.Leader()
		far := (leader + 1) % 3
		here, there := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[far], 0)
		pipeNode(t, c.Nodes[(leader+2)%3], 0)
		for _, cutOff := range []bool{false, true} {
			bearer, revoke := here.issue(0)
			there.do("GET /s/a/v1/shards", "", bearer).ok()
			if cutOff {
				c.Net.Cut(nodetest.Address(leader), nodetest.Address(far))
			}
			began := time.Now()
			revoke()
			equal(t, "whether it waited for the table to grow old", time.Since(began) >= access.MaxTableAge, cutOff)
			c.Net.Heal()
			there.do("GET /s/a/v1/shards", "", bearer).want(401, api.Unauthorized)
		}
	})
}

func TestNoWaitKeepsANodeWithoutAMajorityFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		n := pipeNode(t, c.Nodes[2], 0)
		waiting := []net.Conn{n.send("GET /s/a/v1/session?wait=300", "", asAdmin)}
		time.Sleep(time.Second)
		c.Stop(0)
		c.Stop(1)
		for _, line := range []string{"GET " + operator.SessionPath + "?name=a", "GET " + operator.NamesPath, "GET " + operator.BackupPath} {
			waiting = append(waiting, n.send(line, "", asAdmin))
		}
		for _, c := range waiting {
			go func() { _, _ = io.Copy(io.Discard, c) }()
		}
		began := time.Now()
		equal(t, "Shutdown", n.Shutdown(context.Background()), nil)
		if took := time.Since(began); took > edge.DefaultDrain+timing.RequestTimeout+time.Second {
			t.Errorf("it took %v to stop", took)
		}
	})
}

func TestAnEmptySessionDoesNotWidenAToken(t *testing.T) {
	s := serveGuarded(t)
	s.do("POST", "/v1/admin/tokens", `{"holder": "ann", "write": [""], "session": ""}`, asAdmin).want(400, api.BadRequest)
	equal(t, "the session", s.issue(`{"holder": "ann", "write": [""], "session": "task"}`).Session, "task")
}

func TestAMetricsTokenHasNoSessions(t *testing.T) {
	s := serveGuarded(t)
	scraper := s.bearer(`{"holder": "ann", "metrics": true}`)
	s.do("GET", "/s/a/v1/session", "", scraper).want(403, api.Forbidden)
	s.do("POST", "/s/a/mcp", `{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}}`, scraper).want(403, api.Forbidden)
	s.do("GET", "/s/a/metrics", "", scraper).ok()
}

func TestAProxyDoesNotBringTheNetworkToLoopback(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: behindProxy{newStub()}, AdminToken: "root"})
	for header, local := range map[string]bool{
		"X-Forwarded-For: 127.0.0.1, ::1":                  true,
		"X-Forwarded-For: ::ffff:127.0.0.1":                true,
		`Forwarded: proto=http;For="[::1]:4711"`:           true,
		"Forwarded: for=127.0.0.1:80;by=10.0.0.1":          true,
		"X-Forwarded-For: 10.0.0.7":                        false,
		"x-forwarded-for: 127.0.0.1, 10.0.0.7":             false,
		"X-Real-IP: 10.0.0.7":                              false,
		`Forwarded: for=127.0.0.1, for="[2001:db8::1]"`:    false,
		"Forwarded: host=localhost;for=unknown;proto=http": false,
	} {
		equal(t, header+" needs no token", s.do("GET", "/s/a/v1/shards/a", "", header).status == http.StatusOK, local)
		s.do("GET", "/s/a/v1/shards/a", "", header, asAdmin).ok()
	}
	serve(t, httpapi.Config{Gateway: behindProxy{newStub()}, Tokens: edge.TokensOptional}).do("GET", "/s/a/v1/shards/a", "", "X-Forwarded-For: 10.0.0.7").ok()
}

func TestARejectionDoesNotShowTheToken(t *testing.T) {
	s := serveGuarded(t)
	base := "/t/" + s.issue(`{"holder": "ann", "write": [""]}`).Secret + "/s/a"
	s.do("GET", base+"/v1/shards/a", "").want(404, api.NotFound)
	s.do("PUT", "/s/b/v1/shards/a", "", asAdmin).ok()
	rejection := s.do("PUT", base+"/v1/shards/b", "").want(409, api.StaleRead)
	if strings.Contains(rejection.body, access.SecretPrefix) || strings.Contains(rejection.body, "diff") {
		t.Errorf("the rejection was %s", rejection.body)
	}
	s.do("GET", base+"/v1/shards/a", "").ok() // as its detail says
	s.do("PUT", base+"/v1/shards/b", "").ok()
}

func TestARevokedAdminTokenIssuesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		leader := c.Leader()
		far := (leader + 1) % 3
		here, there := pipeNode(t, c.Nodes[leader], time.Minute), pipeNode(t, c.Nodes[far], time.Minute)
		bearer, revoke := here.issue(0)
		there.do("GET /v1/admin/tokens", "", bearer).ok()
		c.Net.Pause(nodetest.Address(far))
		waiting := there.send("POST /v1/admin/tokens", `{"holder": "heir", "admin": true}`, bearer)
		c.Net.Cut(nodetest.Address(far), nodetest.Address(leader))
		revoke()
		c.Net.Heal()
		c.Net.Resume(nodetest.Address(far))
		answerOn(t, waiting).want(401, api.Unauthorized)
	})
}
