package httpapi_test

import (
	"context"
	"testing"
	"time"

	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

type slowToCancel struct{ *gateway.Gateway }

func (g slowToCancel) Cancel(ctx context.Context, session string, call event.CallID) error {
	time.Sleep(time.Second)
	return g.Gateway.Cancel(ctx, session, call)
}

func TestNoCommitOvertakesANoticeThatIsBeingServed(t *testing.T) {
	for name, thought := range map[string]time.Duration{"at once": 0, "long after the read": time.Minute} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
				server := httpapi.New(httpapi.Config{Gateway: slowToCancel{c.Nodes[follower].Gateway()}, Tokens: edge.TokensRequired, AdminToken: "root"})
				sound, slow := pipeNode(t, c.Nodes[leader], 0), &pipedNode{server, t, listenOnPipes(t, server)}
				sound.do("PUT /s/mate/v1/shards/budget", "900", asAdmin).ok()
				for session, at := range map[string]*pipedNode{"/s/a": sound, "/s/b": slow} {
					sound.do("POST "+session+"/mcp", toolCall(1, "read", readBudget), asAdmin).ok()
					time.Sleep(thought)
					notice := slow.send("POST "+session+"/mcp", cancelFirst, asAdmin)
					time.Sleep(time.Millisecond)
					at.do("PUT "+session+"/v1/shards/budget", "850", asAdmin).want(409, api.UnreadTarget)
					answerOn(t, notice).want(202, "")
					sound.do("POST "+session+"/mcp", toolCall(2, "read", readBudget), asAdmin).ok()
					at.do("PUT "+session+"/v1/shards/budget", "850", asAdmin).ok()
				}
			})
		})
	}
}
