package httpapi_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"readgate/internal/gateway"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// A faulty is a gateway with a bug that every read meets.
type faulty struct{ *stub }

const plantedBug = "a bug that the test has planted"

func (faulty) BeginRead(context.Context, *gateway.Round, *gateway.Reading, gateway.ReadRequest) error {
	panic(plantedBug)
}

func TestAPanicInAnAgentsRequestDoesNotEndTheProcess(t *testing.T) {
	const asNode = "RUN_AS_FAULTY_NODE"
	if os.Getenv(asNode) != "" {
		s := serve(t, httpapi.Config{Gateway: faulty{newStub()}})
		if answer, err := http.ReadResponse(s.dial(head("GET /s/a/v1/shards/a")).in, nil); err == nil {
			answer.Body.Close()
		}
		s.do("GET", "/healthz", "").ok()
		return
	}
	node := exec.CommandContext(t.Context(), os.Args[0], fmt.Sprintf("-test.run=^%s$", t.Name()))
	node.Env = append(os.Environ(), asNode+"=1")
	out, err := node.CombinedOutput()
	if err != nil && !strings.Contains(string(out), plantedBug) {
		t.Fatalf("%v: %s", err, out)
	}
	knownbug.Open(t, "panic-ends-process", err == nil, "the process ended with %v", err)
}
