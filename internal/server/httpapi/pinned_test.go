package httpapi_test

import (
	"bufio"
	"net/http"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestANodeThatIsCutOffSendsItsAgentsElsewhere(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, _, follower int, cut func()) {
		n := pipeNode(t, c.Nodes[follower], 0)
		cut()
		time.Sleep(10 * time.Second)
		answer, err := http.ReadResponse(bufio.NewReader(n.send("GET "+bobsBudget, "", asAdmin)), nil)
		if err != nil || answer.StatusCode != http.StatusServiceUnavailable || answer.Body.Close() != nil {
			t.Fatal(answer, err)
		}
		knownbug.Open(t, "haproxy-pins-agents-to-cut-node", answer.Close, "its 503 left the connection open")
	})
}
