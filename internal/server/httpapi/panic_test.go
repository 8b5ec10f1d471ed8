package httpapi_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// A faulty is a gateway with a bug that every read meets.
type faulty struct{ *stub }

const plantedBug = "a bug that the test has planted"

func (faulty) BeginRead(context.Context, *gateway.Round, *gateway.Reading, gateway.ReadRequest) error {
	panic(plantedBug)
}

type printsBlame struct{}

func (printsBlame) Blame(session string) { fmt.Println("it blames", session) }
func (printsBlame) Has(string) bool      { return false }

func TestAPanicInAnAgentsRequestDoesNotEndTheProcess(t *testing.T) {
	const asNode = "RUN_AS_FAULTY_NODE"
	if os.Getenv(asNode) != "" {
		s := serve(t, httpapi.Config{Gateway: faulty{newStub()}, Culprits: printsBlame{}})
		if answer, err := http.ReadResponse(s.dial(head("GET /s/a/v1/shards/a")).in, nil); err == nil {
			answer.Body.Close()
		}
		s.do("GET", "/healthz", "").ok()
		return
	}
	node := exec.CommandContext(t.Context(), os.Args[0], fmt.Sprintf("-test.run=^%s$", t.Name()))
	node.Env = append(os.Environ(), asNode+"=1")
	out, err := node.CombinedOutput()
	if err != nil && (!strings.Contains(string(out), plantedBug) || !strings.Contains(string(out), "it blames a\n")) {
		t.Fatalf("%v: %s", err, out)
	}
	knownbug.Open(t, "panic-ends-process", err == nil, "the process ended with %v", err)
}

func TestASessionThatHasStoppedANodeReachesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		server := httpapi.New(httpapi.Config{Gateway: c.Nodes[1].Gateway(), Tokens: edge.TokensRequired, AdminToken: "root", Culprits: node.CulpritsOf(c.Nodes[1])})
		next := &pipedNode{server, t, listenOnPipes(t, server)}
		next.do("PUT "+bobsPlan, "fly", asAdmin).ok()
		node.CulpritsOf(c.Nodes[0]).Blame(readgate.Owner("admin", 0) + "/bob")
		synctest.Wait()
		c.Kill(0)
		time.Sleep(time.Second)
		next.do("GET "+bobsPlan, "", asAdmin).want(http.StatusServiceUnavailable, readgate.Unavailable)
		equal(t, "code", decode[toolResponse](next.do("POST /s/bob/mcp", toolCall(1, "read", readBudget), asAdmin).ok()).code(), readgate.Unavailable)
		next.do("GET /s/ann/v1/shards/plan", "", asAdmin).ok()
	})
}
