package httpapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// changeable describes all that the changes below could alter.
func changeable(c *nodetest.Cluster, n *pipedNode, leader int) string {
	m := c.Nodes[leader].Map()
	session, err := c.Nodes[leader].Gateway().Session(n.t.Context(), "ann/a")
	if err != nil {
		n.t.Fatal(err)
	}
	return fmt.Sprint(n.do("GET "+operator.NamesPath, "", asAdmin).ok().body, len(session.Reads),
		m.Settings.Rules.Observe, m.Settings.Restored, m.Node(3) == nil || m.Node(3).Leaving)
}

// The node has looked at the token for the last time, and the network holds its message to the leader.
func TestNoChangeThatIsOnItsWayOutlivesItsToken(t *testing.T) {
	const delay = 2 * time.Second
	for _, change := range []struct {
		line, body, header string
		rounds             time.Duration
	}{
		{"PUT /s/a/v1/shards/a", "", "Idempotency-Key: k", 1},
		{"PUT /s/a/v1/shards/a", "", "Accept: */*", 2},
		{"DELETE /s/a/v1/session", "", "Idempotency-Key: k", 1},
		{"PUT " + operator.ShardPath + "?name=a", "", "Accept: */*", 2},
		{"PATCH " + operator.SettingsPath, `{"observe": "true"}`, "Accept: */*", 2},
		{"DELETE " + operator.QuarantinePath, "", "Accept: */*", 2},
		{"DELETE /v1/cluster/nodes/3", "", "Accept: */*", 2},
	} {
		for _, fate := range []string{"lasts", "is revoked", "expires"} {
			t.Run(fmt.Sprint(change.line, " in ", int(change.rounds), " rounds, whose token ", fate), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := nodetest.Start(t, nodetest.Options{Nodes: 4, Found: func(s *cluster.Settings) { s.Restored = change.line == "DELETE "+operator.QuarantinePath }})
					leader := c.Leader()
					far := (leader + 1) % 3
					here, there := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[far], 25*time.Second)
					lastSent := (change.rounds-1)*delay + time.Second
					bearer, revoke := here.issue(map[string]time.Duration{"expires": lastSent}[fate])
					there.do("GET /s/a/v1/shards/b", "", bearer).want(404, api.NotFound)
					before := changeable(c, here, leader)

					c.Net.SetPath(nodetest.Address(far), nodetest.Address(leader), memnet.Conditions{Delay: delay})
					waiting := there.send(change.line, change.body, bearer, change.header)
					if time.Sleep(lastSent); fate == "is revoked" {
						revoke()
					}
					c.Net.SetPath(nodetest.Address(far), nodetest.Address(leader), memnet.Conditions{})
					status := answerOn(t, waiting).status
					time.Sleep(delay)
					equal(t, fmt.Sprint("whether ", status, " is a success"), status < http.StatusBadRequest, fate == "lasts")
					equal(t, "whether the change was made", changeable(c, here, leader) != before, fate == "lasts")
				})
			})
		}
	}
}

func TestANewLeaderTellsARevokedTokenFromOneInForce(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		sound, cutOff := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 20*time.Second)
		kept, _ := sound.issue(0)
		revoked, revoke := sound.issue(0)
		cutOff.do("GET /s/a/v1/session", "", revoked).ok()
		cut()
		allowed := cutOff.send("PUT /s/a/v1/shards/a", "", kept, "Idempotency-Key: k")
		refused := cutOff.send("PUT /s/b/v1/shards/b", "", revoked, "Idempotency-Key: k")
		revoke()
		c.Kill(leader)
		c.Net.Heal()
		answerOn(t, allowed).ok()
		answerOn(t, refused).want(401, api.Unauthorized)
		cutOff.do("GET /s/c/v1/shards/b", "", kept).want(404, api.NotFound)
	})
}

func TestARevocationIsAnsweredInTimeThoughTheLeaderIsLost(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		_, revoke := pipeNode(t, c.Nodes[follower], 0).issue(0)
		c.Crash(leader)
		began := time.Now()
		if revoke(); time.Since(began) > timing.AnswerWithin {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// The last two changes wait for the first, and then share a write.
func TestNoTokenIsIssuedOrRevokedByOneThatHasExpired(t *testing.T) {
	for _, line := range []string{"POST /v1/admin/tokens", "DELETE /v1/admin/tokens/"} {
		withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
			here, there := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 20*time.Second)
			if other := decode[adminapi.IssuedToken](here.do("POST /v1/admin/tokens", `{"holder": "other", "metrics": true}`, asAdmin).ok()); strings.HasSuffix(line, "/") {
				line += other.ID
			}
			lasting, _ := here.issue(time.Hour)
			expiring, _ := here.issue(2500 * time.Millisecond)
			there.do("GET /v1/admin/tokens", "", expiring).ok()

			c.Net.SetPath(nodetest.Address(follower), nodetest.Address(leader), memnet.Conditions{Delay: time.Second})
			first := there.send("POST /v1/admin/tokens", `{"holder": "first", "metrics": true}`, asAdmin)
			refused := there.send(line, `{"holder": "heir", "admin": true}`, expiring)
			allowed := there.send("POST /v1/admin/tokens", `{"holder": "last", "metrics": true}`, lasting)
			answerOn(t, first).ok()
			answerOn(t, refused).want(401, api.Unauthorized)
			answerOn(t, allowed).ok()
			var holders []string
			for _, token := range decode[adminapi.TokenList](here.do("GET /v1/admin/tokens", "", asAdmin).ok()).Tokens {
				holders = append(holders, token.Holder)
			}
			equal(t, "the holders", strings.Join(holders, " "), "other ann ann first last")
		})
	}
}
