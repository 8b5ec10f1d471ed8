package edge

import (
	"context"
	"time"

	"readgate/internal/base/wait"
)

const (
	// minQuiet is less than any client waits for an answer before it gives up, and tries another node.
	minQuiet = 500 * time.Millisecond
	// maxHangUpWait bounds the wait for a distant client.
	maxHangUpWait = 200 * time.Millisecond
)

// AwaitHangUp implements gateway.Connection. A kernel that has to repeat a request
// sends the end of its stream only once the request has been acknowledged.
func (c *conn) AwaitHangUp(ctx context.Context) {
	wait.For(ctx, min(2*c.Acknowledge()+time.Millisecond, maxHangUpWait))
}
