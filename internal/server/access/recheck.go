package access

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/wait"
)

// A request may wait, be held or stream for long after its token was looked up. So whatever is
// about to show or change something for it first asks whether its grant still holds.

// Unauthorized is the code of a refusal for want of a token.
const Unauthorized readgate.Code = "unauthorized"

// A source says where a grant was found. It is zero for one that cannot end.
type source struct {
	store *Store
	sum   digest
}

// Holds reports whether the grant's token is known to be in force now. It does not wait.
func (g *Grant) Holds() bool {
	if g.source.store == nil {
		return true
	}
	now, cached := time.Now(), g.source.store.cache.Load()
	_, err := cached.lookUp(g.source.sum, now)
	return err == nil && now.Sub(cached.asOf) < MaxTableAge
}

// Check returns a *readgate.Refusal unless the grant's token is in force now. It waits for a new copy of the table if it must.
func (g *Grant) Check(ctx context.Context) error {
	if g.Holds() {
		return nil
	}
	s := g.source.store
	wait.Before(ctx)
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < refreshTimeout { // a read is held up to its deadline
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.Background(), refreshTimeout)
		defer cancel()
	}
	for time.Since(s.cache.Load().asOf) >= MaxTableAge {
		if s.refresh(ctx, time.Now()) != nil {
			return errUnchecked
		}
	}
	switch _, err := s.cache.Load().lookUp(g.source.sum, time.Now()); {
	case errors.Is(err, ErrExpiredToken):
		return errExpiredMeanwhile
	case err != nil:
		return errRevokedMeanwhile
	}
	return nil
}

var (
	errExpiredMeanwhile = &readgate.Refusal{Code: Unauthorized, Detail: "Your token has expired since this request began: stop and ask your operator for a new one."}
	errRevokedMeanwhile = &readgate.Refusal{Code: Unauthorized, Detail: "Your token has been revoked since this request began: stop and ask your operator for a new one."}
	errUnchecked        = &readgate.Refusal{
		Code:   readgate.Unavailable,
		Detail: "This node cannot tell just now whether your token is in force; send the same request again, with the same Idempotency-Key if it had one.",
	}
)

type grantKey struct{}

// WithGrant returns the context of a request that is made with a grant.
func WithGrant(ctx context.Context, g *Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, g)
}

// GrantOf returns the grant of a context from WithGrant, or else nil.
func GrantOf(ctx context.Context) *Grant {
	g, _ := ctx.Value(grantKey{}).(*Grant)
	return g
}
