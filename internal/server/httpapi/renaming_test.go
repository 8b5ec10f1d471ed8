package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// A renaming is a node that requests reach while it has missed a change of the naming.
type renaming struct {
	*pipedNode
	sound *gateway.Gateway
	// across sends a request of an agent, whose session was "fleet" and is now "task", and then lets the node catch up.
	across func(line, body string) answer
}

var asFleet = basic("fleet", "old") + "\r\nX-Task: task"

func withARenaming(t *testing.T, test func(*testing.T, *renaming)) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		n := c.Nodes[follower]
		server := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Naming: n.Naming, Tokens: edge.TokensOptional})
		r := &renaming{pipedNode: &pipedNode{server, t, listenOnPipes(t, server)}, sound: c.Nodes[leader].Gateway()}
		r.across = func(line, body string) answer {
			cut()
			if _, err := c.Nodes[leader].Choose(t.Context(), cluster.Choices{cluster.SessionFrom: "certificate", cluster.SessionHeader: "X-Task"}); err != nil {
				t.Fatal(err)
			}
			waiting := r.send(line, body, asFleet)
			c.Net.Heal()
			a := answerOn(t, waiting)
			if _, err := n.Gateway().Settings(t.Context()); err != nil {
				t.Fatal(err)
			}
			return a
		}
		r.do("GET /v1/shards/of-the-fleet", "", asFleet).want(404, api.NotFound)
		test(t, r)
	})
}

func (r *renaming) wantReads(session string, want int) {
	r.t.Helper()
	state, err := r.sound.Session(r.t.Context(), session)
	if err != nil {
		r.t.Fatal(err)
	}
	equal(r.t, "the reads of "+session, len(state.Reads), want)
}

func TestANodeThatMissedAChangeOfTheNamingDoesNotUseTheOld(t *testing.T) {
	for line, want := range map[string]struct{ status, reads int }{
		"GET /v1/shards/a":       {http.StatusNotFound, 1},
		"GET /v1/diffs/a?from=1": {http.StatusNotFound, 1},
		"GET /v1/shards":         {http.StatusOK, 1},
		"PUT /v1/shards/a":       {http.StatusOK, 1},
		"DELETE /v1/session":     {http.StatusNoContent, 0},
	} {
		t.Run(line, func(t *testing.T) {
			withARenaming(t, func(t *testing.T, r *renaming) {
				r.across(line, "").want(503, readgate.Unavailable)
				equal(t, "the status of its repeat", r.do(line, "", asFleet).status, want.status)
				r.wantReads("fleet", 1)
				r.wantReads("task", want.reads)
			})
		})
	}
}

func TestAChangeOfTheNamingHoldsUpNoSessionThatTheURLNames(t *testing.T) {
	withARenaming(t, func(_ *testing.T, r *renaming) {
		r.across("PUT /s/fleet/v1/shards/a", "").ok()
	})
}

func TestANodeThatMissedAChangeOfTheNamingShowsNoOtherSession(t *testing.T) {
	withARenaming(t, func(t *testing.T, r *renaming) {
		if shown := r.across("GET /v1/session", "").ok().body; strings.Contains(shown, "of-the-fleet") {
			t.Errorf("the agent was shown %s", shown)
		}
	})
}

func TestANodeThatMissedAChangeOfTheNamingLosesNoCancellation(t *testing.T) {
	withARenaming(t, func(_ *testing.T, r *renaming) {
		const asTask = "Agent-Session: task"
		r.do("PUT /v1/shards/a", "", "Agent-Session: ann").ok()
		r.do("POST /mcp", `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "read", "arguments": {"shard": "a"}}}`, asTask).ok()
		r.across("POST /mcp", `{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}}`).want(202, "")
		r.do("PUT /v1/shards/a", "", asFleet).want(409, api.UnreadTarget)
	})
}
