package httpapi_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestABusyNodeAnswersPostsThatAwaitContinue(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	busy := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute, MaxConnections: 1})
	busy.dial(head("GET /healthz")).answer().ok()
	upload := func(post string) *wire {
		w := busy.dial(head("POST "+mcpPath, "Content-Length: "+strconv.Itoa(len(post)), "Expect: 100-continue"))
		if resp, err := http.ReadResponse(w.in, nil); err != nil || resp.StatusCode != http.StatusContinue { //nolint:bodyclose // it has none
			t.Fatal(resp, err)
		}
		w.say(post)
		return w
	}

	s.makeStale()
	s.call(1, "read", readBudget, "")
	equal(t, "code", decode[toolResponse](upload(toolCall(2, "read", readBudget)).answer().ok()).code(), readgate.Overloaded)
	notice := upload(`{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}}`)
	equal(t, "status", notice.answer().status, http.StatusAccepted)
	s.call(3, "write", writePlan, api.StaleRead)
}
