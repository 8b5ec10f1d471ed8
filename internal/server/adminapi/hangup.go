package adminapi

import (
	"context"
	"net/http"

	"readgate/internal/consensus"
	"readgate/internal/server/access"
)

// An operator who has stopped a command plans afresh, as an agent does. So what the command asked for
// must not be done later, as when a node that was cut off finds the leader again.

type hungUpKey struct{}

// HungUp returns the function that reports whether the client of a mounted handler is seen to have gone.
func HungUp(ctx context.Context) func() bool { return ctx.Value(hungUpKey{}).(func() bool) }

// WhileWanted returns the context for a change of the cluster. Its Err looks at the client, and
// ends it if that has gone. So whatever asks Err before each message sends none after a hang-up.
// It also has the request's right, which the leader checks.
func WhileWanted(r *http.Request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(consensus.WithRight(r.Context(), access.GrantOf(r.Context())))
	return wanted{ctx, cancel}, cancel
}

type wanted struct {
	context.Context
	cancel context.CancelFunc
}

func (w wanted) Err() error {
	if HungUp(w)() {
		w.cancel()
	}
	return w.Context.Err()
}
