package nodetest

import (
	"context"
	"runtime"
	"strings"
	"time"

	"readgate/internal/base/assert"
)

// A pooled context stands for that of an agent's request, which the server clears and uses again.
// It must have no child with a timer, which may look at it after the request has ended; see admission.Pass.In.
type pooled struct{ context.Context }

func (p pooled) Deadline() (time.Time, bool) {
	caller, _, _, _ := runtime.Caller(1)
	assert.That(!strings.HasPrefix(runtime.FuncForPC(caller).Name(), "context.WithDeadline"), "a request's context has no child with a timer")
	return p.Context.Deadline()
}
