package httpapi_test

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// A pipe says no more of when its bytes came than a socket does on macOS. The commit lies in one while the shard is fetched.
func TestACommitThatLayInAnUndatedSocketArrivesWithItsFirstByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		c.Script().Run("ann put budget 900 => accepted v1")
		server, ln := httpapi.New(httpapi.Config{Gateway: c.Nodes[0].Gateway(), Tokens: httpapi.TokensOptional, Check: unwellFor()}), make(pipes)
		go func() { _ = server.Serve(ln) }()
		t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
		send := func(text string) (serve func() answer) {
			client, socket := net.Pipe()
			go func() { _, _ = io.WriteString(client, text) }()
			return func() answer {
				defer client.Close()
				time.Sleep(time.Second)
				ln <- socket
				return answerOn(t, client)
			}
		}
		commit := send(head("PUT /s/bob/v1/shards/budget", "Content-Length: 1") + "0")
		send(head("GET /s/bob/v1/shards/budget"))().ok()
		got := commit().status
		knownbug.Open(t, "arrival-off-linux", got == 409, "a write that was sent before the fetch got %d", got)
	})
}
