package httpapi_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/socket"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

// awaitInput returns once something lies unread in the socket.
func (w *wire) awaitInput() {
	for !socket.Readable(w.TCPConn) {
		time.Sleep(time.Millisecond)
	}
}

func (a answer) blamesConnection(want bool) {
	a.t.Helper()
	equal(a.t, "a reset is named in "+a.problem.Detail, strings.Contains(a.problem.Detail, "connection was reset"), want)
}

// eachRefetch runs a test for each kind of fetch that would end bob's one stale read, in plain and under TLS.
// The test's dial sends that fetch, and returns the socket and the stream over it.
func eachRefetch(t *testing.T, test func(s *site, g *watched, dial func() (*wire, net.Conn))) {
	const listing = "/s/bob/v1/shards?prefix=claims/"
	call := toolCall(1, "read", `{"shard": "budget"}`)
	for kind, request := range map[string]string{
		"GET":             head("GET " + bobsBudget),
		"GET that closes": head("GET "+bobsBudget, "Connection: close"),
		"diff":            head("GET /s/bob/v1/diffs/budget?from=1"),
		"listing":         head("GET " + listing),
		"MCP":             head("POST /s/bob/mcp", fmt.Sprint("Content-Length: ", len(call))) + call,
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %v", kind, secure), func(t *testing.T) {
				t.Parallel()
				s, g := serveWatched(t)
				if kind == "listing" {
					for _, path := range []string{bobsBudget, listing} {
						s.do("GET", path, "").ok()
						<-g.settled
					}
					s.do("PUT", annsShards+"claims/7", "").ok()
				}
				s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead).blamesConnection(false)
				server, client := testTLS()
				client.ServerName = "127.0.0.1"
				overTLS := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute, TLS: server})
				test(s, g, func() (*wire, net.Conn) {
					if !secure {
						w := s.dial(request)
						return w, w
					}
					w := overTLS.dial("")
					stream := tls.Client(w.TCPConn, client)
					_, err := io.WriteString(stream, request)
					equal(t, "the error of sending", err, nil)
					w.in = bufio.NewReader(stream)
					return w, stream
				})
			})
		}
	}
}

func TestRefetchHelpsOnlyOnceItsClientHasClosedInGoodOrder(t *testing.T) {
	t.Parallel()
	eachRefetch(t, func(s *site, g *watched, dial func() (*wire, net.Conn)) {
		w, _ := dial()
		w.awaitInput()
		s.do("PUT", bobsPlan, "unread").want(http.StatusConflict, api.StaleRead).blamesConnection(true)
		equal(s.t, "the error of closing", w.Close(), nil)
		<-g.takenBack
		s.do("PUT", bobsPlan, "dropped").want(http.StatusConflict, api.StaleRead).blamesConnection(true)
		for range 3 {
			w, _ = dial()
			w.answer().ok()
			w.reset()
			<-g.takenBack
			s.do("PUT", bobsPlan, "reset").want(http.StatusConflict, api.StaleRead).blamesConnection(true)
		}

		w, stream := dial()
		equal(s.t, "it asks for a close", w.answer().ok().closes, true)
		equal(s.t, "the error of closing", stream.Close(), nil)
		equal(s.t, "delivered", <-g.settled, true)
		s.do("PUT", bobsPlan, "taken").ok()
	})
}

func TestLaterRequestIsServedAndProvesARefetch(t *testing.T) {
	s, _ := serveWatched(t)
	w := s.dial(head("GET " + bobsBudget))
	equal(t, "the fetch asks for a close", w.answer().ok().closes, true)
	w.say(put(bobsBudget, "200"))
	equal(t, "the commit asks for a close", w.answer().ok().closes, false)
}

func TestPipelinedRequestIsServedAndProvesNothing(t *testing.T) {
	s, _ := serveWatched(t)
	w := s.dial(head("GET "+bobsBudget) + head("GET /s/bob/v1/session"))
	w.answer().ok()
	equal(t, "the second answer asks for a close", w.answer().ok().closes, true)
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
}

func TestRequestThatDoesNotAcknowledgeARefetchProvesNothing(t *testing.T) {
	s, _ := serveWatched(t)
	w := s.dial("")
	w.deafen()
	w.say(head("GET " + bobsBudget))
	s.awaitArrivals()
	w.say(head("GET /healthz"))
	s.awaitArrivals()
	s.do("PUT", bobsPlan, "fly").want(http.StatusConflict, api.StaleRead)
}

func TestNoProofIsAskedForBehindAnHTTPProxy(t *testing.T) {
	options := nodetest.Options{Found: func(s *cluster.Settings) { s.Rules.Proxies.All = true }}
	s := serve(t, httpapi.Config{Gateway: nodetest.Start(t, options).Nodes[0].Gateway(), Timeout: time.Minute})
	s.leaveBobStale("300")
	equal(t, "the fetch asks for a close", s.do("GET", bobsBudget, "").ok().closes, false)
	s.do("PUT", bobsBudget, "200").ok()
}

func TestAProxyIsDeclaredOnlyForTheHoldersAndNetworksThatAreNamed(t *testing.T) {
	s := serveNode(t, httpapi.Config{AdminToken: "root", Timeout: time.Minute})
	planner, coder := s.bearer(`{"holder": "planners", "write": [""]}`), s.bearer(`{"holder": "coders", "write": [""]}`)
	// asksForProof sends the same head twice on a connection, with a change of the settings in between.
	asksForProof := func(proxies, bearer string) bool {
		s.choose(cluster.BehindHTTPProxy, "true")
		w := s.dial(head("GET "+bobsBudget, bearer))
		w.answer()
		s.do("PUT", "/s/bob/v1/shards/"+rand.Text(), "", bearer) // a fetch needs no proof until its session has made a commit
		s.choose(cluster.BehindHTTPProxy, proxies)
		s.do("PUT", "/v1/admin/shard?name=budget", rand.Text(), asAdmin).ok()
		w.say(head("GET "+bobsBudget, bearer))
		defer w.Close()
		return w.answer().ok().closes
	}
	for proxies, want := range map[string][2]bool{
		"true": {true, true}, "false": {}, "": {}, "holder:planners": {true, false}, "10.0.9.0/24, holder:plan": {},
		"holder:zed,10.0.9.0/24,holder:planners": {true, false}, "127.0.0.1": {true, true}, "holder:others,127.0.0.0/8": {true, true},
	} {
		for i, bearer := range []string{planner, coder} {
			equal(t, fmt.Sprint("proof from holder ", i, " under ", proxies), asksForProof(proxies, bearer), !want[i])
			if a := s.do("GET", "/s/eve/v1/shards/budget", "", bearer, "Via: 1.1 gate"); want[i] {
				a.ok()
			} else {
				a.want(http.StatusBadRequest, api.HTTPProxy)
			}
		}
	}
	for _, wrong := range []string{"10.0.9.0/33", "true,holder:planners", "holder:planners,", "holder:two words", "holder:", "off", "no", "10.0.9"} {
		s.do("PATCH", operator.SettingsPath, fmt.Sprintf("{%q: %q}", cluster.BehindHTTPProxy, wrong), asAdmin).want(http.StatusBadRequest, api.BadRequest)
	}
}

// Java closes so. If the node had ended its own stream first, no reset would follow.
func TestRefetchThatAsksToCloseIsNotProvedByAShutdownWithItUnread(t *testing.T) {
	s, g := serveWatched(t)
	// A stall can outlast the node's waits. So it tries until there is none.
	for try, inARow := 0, 0; inARow < 3; try++ {
		if try == 200 {
			t.Fatal("three in a row were never taken back")
		}
		path := fmt.Sprintf("/s/eve-%d/v1/shards/%[1]d", try)
		s.do("GET", path, "").want(http.StatusNotFound, api.NotFound)
		<-g.settled
		s.do("PUT", fmt.Sprint(annsShards, try), "theirs").ok()
		s.do("PUT", path, "stale").want(http.StatusConflict, api.StaleRead)
		w := s.dial(head("GET "+path, "Connection: close"))
		w.awaitInput()
		time.Sleep(5 * time.Millisecond)
		equal(t, "errors", errors.Join(w.CloseWrite(), w.Close()), nil)
		select {
		case <-g.takenBack:
			inARow++
		case <-g.settled:
			inARow = 0
		}
	}
}
