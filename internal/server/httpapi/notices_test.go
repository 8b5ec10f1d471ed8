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
	"readgate/internal/verify/knownbug"
)

func TestABusyNodeTakesACancellation(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	busy := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute, MaxConnections: 1})
	busy.dial(head("GET /healthz")).answer().ok()

	s.makeStale()
	s.call(1, "read", readBudget, "")
	busy.call(2, "read", readBudget, readgate.Overloaded)
	busy.cancel(1)
	s.call(3, "write", writePlan, api.StaleRead)
}

// A client that has reconnected begins its IDs anew.
func TestANoticeIsNotSpentOnAnOldCallWithItsID(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.call(2, "read", `{"shard": "absent"}`, api.NotFound)
	upload := toolCall(2, "write", writePlan)
	w := s.dial(head("POST "+mcpPath, "Content-Length: "+strconv.Itoa(len(upload))) + upload[:10])
	s.cancel(2)
	w.say(upload[10:])
	equal(t, "code", decode[toolResponse](w.answer().ok()).code(), readgate.Cancelled)
}

func TestALaterCallDoesNotSpendTheNoticeOfOneThatIsArriving(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	upload := toolCall(1, "write", writePlan)
	w := s.dial(head("POST "+mcpPath, "Content-Length: "+strconv.Itoa(len(upload)), "Expect: 100-continue"))
	if resp, err := http.ReadResponse(w.in, nil); err != nil || resp.StatusCode != http.StatusContinue { //nolint:bodyclose // it has none
		t.Fatal(resp, err)
	}
	s.cancel(1)
	s.call(1, "write", `{"shard": "next", "content": ""}`, readgate.Cancelled)
	w.say(upload)
	equal(t, "code", decode[toolResponse](w.answer().ok()).code(), readgate.Cancelled)
}

func TestANoticeRefusesOneWriteOnly(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.call(1, "write", writePlan, "")
	s.cancel(1)
	s.call(1, "write", writePlan, readgate.Cancelled) // it may be the call that the notice was for
	s.call(1, "write", writePlan, "")
}

func TestANoticeUndoesOneEarlierReadOnly(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", annsShards+"budget", "900").ok()
	s.call(1, "read", readBudget, "")
	for range 2 {
		s.call(1, "read", `{"shard": "absent"}`, api.NotFound)
	}
	s.cancel(1)
	code := decode[toolResponse](s.postMCP(toolCall(2, "write", writeBudget)).ok()).code()
	knownbug.Open(t, "one-notice-cancels-many", code == "", "the write got %s", code)
	s.call(3, "read", readBudget, "")
	s.call(4, "write", writeBudget, "")
}
