package httpapi_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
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

func TestA429LosesNoCancellation(t *testing.T) {
	batch := fmt.Sprintf("[%s, %s]", toolCall(2, "read", readBudget), cancelFirst)
	long := batch + strings.Repeat(" ", 100_000)
	overRate := httpapi.Config{WithinRate: func(string) bool { return false }}
	for name, c := range map[string]struct {
		cfg        httpapi.Config
		post, says string
		status     int
	}{
		"over the rate, a long notice": {overRate, longNotice, "", 202},
		"over the rate, a batch":       {overRate, batch, "quota", 429},
		"over the rate, a long batch":  {overRate, long, "quota", 429},
		"at a full node, a batch":      {httpapi.Config{MaxConnections: 1}, batch, "overloaded", 429},
	} {
		t.Run(name, func(t *testing.T) {
			g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
			c.cfg.Gateway, c.cfg.Timeout = g, time.Minute
			s, refusing := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute, AdminToken: "root"}), serve(t, c.cfg)
			refusing.dial(head("GET /healthz")).answer().ok()
			bearer := s.bearer(`{"holder": "team", "admin": true}`)
			read := func(id int) { s.do("POST", mcpPath, toolCall(id, "read", readBudget), bearer).ok() }
			s.do("PUT", annsShards+"budget", "900").ok()
			read(0)
			s.do("PUT", annsShards+"budget", "300").ok()
			equal(t, "code", decode[toolResponse](s.do("POST", mcpPath, toolCall(9, "write", writePlan), bearer).ok()).code(), api.StaleRead)
			read(1)

			if got := refusing.do("POST", mcpPath, c.post, bearer); got.status != c.status || !strings.Contains(got.body, c.says) {
				t.Fatal(got.status, got.body)
			}
			if got := s.do("GET", strings.TrimSuffix(mcpPath, "mcp")+"v1/session?wait=20", "", bearer).ok(); !strings.Contains(got.body, `"stale":true`) {
				t.Error("the cancelled read has replaced the stale one:", got.body)
			}
		})
	}
}

func TestACallOverTheRateIsToldOfTheQuota(t *testing.T) {
	s := serveNode(t, httpapi.Config{AdminToken: "root", WithinRate: func(string) bool { return false }})
	bearer := s.bearer(`{"holder": "team", "admin": true}`)
	if got := s.do("POST", mcpPath, toolCall(1, "read", readBudget), bearer).ok(); !strings.Contains(got.body, "quota") {
		t.Error(got.body)
	}
}
