package httpapi_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

func TestShutdownLosesNoRequestOfAnAgentThatWasThinking(t *testing.T) {
	const think = 20 * time.Second
	send := func(drain time.Duration) (err error) {
		synctest.Test(t, func(t *testing.T) {
			server := httpapi.New(httpapi.Config{Gateway: newStub(), Drain: drain})
			conn := listenOnPipes(t, server)(head("GET /healthz"))
			answerOn(t, conn).ok()
			go func() { _ = server.Shutdown(t.Context()) }()
			time.Sleep(think)
			if _, err = io.WriteString(conn, head("GET /healthz")); err == nil {
				answerOn(t, conn).ok()
			}
		})
		return err
	}
	equal(t, "with a drain above its pause", send(think+time.Second), nil)
	err := send(edge.DefaultDrain)
	knownbug.Open(t, "KB23", err == nil, "with the default drain its request met: %v", err)
}
