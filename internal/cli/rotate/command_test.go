package rotate

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

func TestAStepWaitsForANodeThatIsStillBeingDialled(t *testing.T) {
	var tries atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if tries.Add(1) == 1 {
			adminapi.WriteProblem(w, api.Problemf(readgate.Unavailable, "Node 2 does not answer."))
			return
		}
		_, _ = io.WriteString(w, `{"cluster": "c"}`)
	}))
	t.Cleanup(server.Close)
	client, err := admin.New(server.URL, "token", "")
	if err != nil {
		t.Fatal(err)
	}
	var got state
	if err := (&Rotation{Client: client}).call(t.Context(), http.MethodPost, path, step{Node: 2, Action: show}, &got); err != nil || got.ClusterID != "c" {
		t.Fatal(got, err)
	}
}
