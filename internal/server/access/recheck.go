package access

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/sequencer"
)

// A request may wait, be held or stream for long after its token was looked up. So whatever is about to
// show something for it first asks whether its grant still holds. A change carries a claim of that, for the leader to check.

// Unauthorized is the code of a refusal for want of a token.
const Unauthorized = readgate.Unauthorized

// lastChance is how long after its deadline a request may wait for the table. Its answer is then still in time, also on a busy node.
const lastChance = (timing.AnswerWithin - timing.RequestTimeout) / 2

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
	return g.endedIn(cached, now) == nil && cached.age(now) < MaxTableAge
}

// Check returns a *readgate.Refusal unless the grant's token is in force now. It waits for a new copy of the table if it must.
func (g *Grant) Check(ctx context.Context) error {
	if g.Holds() {
		return nil
	}
	s := g.source.store
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < lastChance { // a read is held up to its deadline
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(context.Background(), deadline.Add(lastChance))
		defer cancel()
	}
	if now := time.Now(); s.cache.Load().age(now) >= MaxTableAge && s.refresh(ctx, now) != nil {
		return errUnchecked
	}
	_, err := g.Claim()
	return err
}

// Claim implements submit.Right.
func (g *Grant) Claim() (claim sequencer.Right, _ error) {
	if g.source.store == nil {
		return claim, nil
	}
	cached := g.source.store.cache.Load()
	if err := g.refusalBy(cached); err != nil {
		return claim, err
	}
	// The first admin token may come before any fetch, and an AsOf of 0 would claim nothing.
	claim.Subject, claim.AsOf = readgate.ID(tokenOf(g.source.sum)), max(cached.upTo, 1)
	if !g.Expires.IsZero() {
		claim.ExpiresMillis = g.Expires.UnixMilli()
	}
	return claim, nil
}

// refusalBy returns the refusal for a request whose token has ended, going by a copy of the table, or else nil.
func (g *Grant) refusalBy(table *snapshot) error {
	switch err := g.endedIn(table, time.Now()); {
	case errors.Is(err, ErrExpiredToken):
		return errExpiredMeanwhile
	case err != nil:
		return errRevokedMeanwhile
	}
	return nil
}

// Recheck implements submit.Right.
func (g *Grant) Recheck(ctx context.Context, r sequencer.Result) error {
	if r.Status == sequencer.Lapsed {
		return errExpiredMeanwhile
	}
	if s := g.source.store; s.cache.Load().upTo < r.Version {
		if s.refreshUnless(ctx, func(cached *snapshot) bool { return cached.upTo >= r.Version }) != nil {
			return errUnchecked
		}
	}
	return nil
}

// tokenOf returns the sequencer's name for a token.
func tokenOf(sum digest) sequencer.Token { return sequencer.Token(sum[:]) }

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
