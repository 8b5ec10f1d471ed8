package httpapi_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/operator"
)

// withAFollowerToCut runs a test on the leader and a follower of three nodes.
func withAFollowerToCut(t *testing.T, test func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func())) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		leader := c.Leader()
		follower := (leader + 1) % 3
		test(t, c, leader, follower, func() {
			c.Net.Partition([]string{nodetest.Address(follower)}, []string{nodetest.Address(leader), nodetest.Address((leader + 2) % 3)})
		})
	})
}

// acrossARevocation returns the status of a request whose token is revoked while it waits in a node that is cut off.
func acrossARevocation(t *testing.T, line, body string) (status int, observes bool) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		sound, cutOff := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 20*time.Second)
		bearer, revoke := sound.issue(0)
		cutOff.do("GET /s/a/v1/session", "", bearer).ok()
		cut()
		waiting := cutOff.send(line, body, bearer)
		revoke()
		time.Sleep(7 * time.Second)
		c.Net.Heal()
		status = answerOn(t, waiting).status
		time.Sleep(time.Second)
		observes = c.Nodes[leader].Status().Settings[cluster.Observe] == "true"
	})
	return status, observes
}

func TestAChangeOfTheSettingsDoesNotOutliveItsToken(t *testing.T) {
	if status, observes := acrossARevocation(t, "PATCH "+operator.SettingsPath, `{"observe": "true"}`); status == http.StatusOK || observes {
		t.Errorf("it got %d, and the cluster observes: %t", status, observes)
	}
}

func TestAResetDoesNotOutliveItsToken(t *testing.T) {
	status, _ := acrossARevocation(t, "DELETE /s/a/v1/session", "")
	equal(t, "the reset's status", status, http.StatusUnauthorized)
}
