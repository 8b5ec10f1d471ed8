package main

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestEpoch0CanBeRetiredAgain(t *testing.T) {
	for _, version := range []cluster.Version{cluster.OldestVersion, cluster.NewestVersion} {
		n := nodetest.Start(t, nodetest.Options{Version: version}).Nodes[0]
		server := httpapi.New(httpapi.Config{
			Gateway: n.Gateway(), Status: func() any { return n.Status() }, Tokens: edge.TokensRequired, AdminToken: "root", Timeout: time.Minute,
		})
		ln, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		go func() { _ = server.Serve(ln) }()
		t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
		retire := func() error {
			cmd := epochCommand()
			cmd.SetArgs([]string{"retire", "0", "--agents-have-stopped", "--url", "http://" + ln.Addr().String(), "--token", "root"})
			cmd.SetOut(io.Discard)
			cmd.SetErr(io.Discard)
			return cmd.ExecuteContext(t.Context())
		}
		must(t, retire())
		if err := retire(); err != nil {
			t.Errorf("at version %d the second retirement gave %v", version, err)
		}
	}
}
