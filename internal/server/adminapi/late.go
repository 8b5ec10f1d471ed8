package adminapi

import (
	"context"
	"net/http"
	"time"

	"readgate"
	"readgate/internal/base/wanted"
	"readgate/internal/consensus"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// An operator whose command hangs plans afresh, as an agent does: stops it, or runs another at another node. So what the
// command asked for must not be done later, as when a node that was paused or cut off finds the leader again.
//
// Every request that may change something passes Router.admit. It is dated by its first byte, waits until the leader is seen to be
// in reach, and is then refused if its client has gone, or if it has been held up while what it rests on has changed.
// Its context goes on looking at the client; see package wanted.

// maxPrompt is less than anyone waits for an answer before trying another node. A request that is no older is not refused
// for a change that races with it, or a shard that is written all the time could never be deleted.
const maxPrompt = 500 * time.Millisecond

// A Date is a request's first byte.
type Date struct {
	Time time.Time
	// Position had been reached by then.
	Position readgate.Position
}

// A Basis says what a route's change rests on. The zero value, which a route has until RestsOn names another, is everything.
type Basis struct {
	// Changed reports whether that may have changed since a date. It is asked only for a request that has been held up.
	Changed func(*http.Request, Date) (bool, error)
	// ChangedSince, if set, is asked for such a request before each message too. It must not wait.
	ChangedSince func(time.Time) bool
	// WithoutBarrier is set if the route does not wait for the leader first, as one that mends a cluster which has none.
	WithoutBarrier bool
	// alwaysWanted is set if the change is the safe side, however late it comes.
	alwaysWanted bool
}

// Named is the Changed of a request that names the versions that it rests on, or that undoes nothing.
func Named(*http.Request, Date) (bool, error) { return false, nil }

// RestsOn gives routes their basis. Call it before Serve.
func (s *Router) RestsOn(basis Basis, patterns ...string) {
	for _, pattern := range patterns {
		s.bases[pattern] = basis
	}
}

// Patterns returns those of all routes.
func (s *Router) Patterns() []string { return s.patterns }

// An arrival is how a request came.
type arrival struct {
	caller *api.Caller
	// hungUp may be called from any goroutine, unlike the caller's.
	hungUp func() bool
	// upload is how long its body took.
	upload time.Duration
}

type arrivalKey struct{}

func arrivalOf(r *http.Request) *arrival { return r.Context().Value(arrivalKey{}).(*arrival) }

func (a *arrival) isHeldUp() bool { return time.Since(a.caller.Arrived)-a.upload > maxPrompt }

func mayChange(r *http.Request) bool {
	return r.Method != http.MethodGet && r.Method != http.MethodHead
}

var (
	errHungUp = &readgate.Refusal{Code: readgate.Unavailable, Detail: "The request was dropped, since its connection was closed before the answer: keep it open."}
	errLate   = &readgate.Refusal{
		Code:   readgate.Unavailable,
		Detail: "The request was held up, and what it rests on may have changed meanwhile: see how things stand, and send it again if you still want it.",
	}
)

// admit returns the request for its handler, unless that must not begin.
func (s *Router) admit(r *http.Request) (*http.Request, error) {
	a, basis := arrivalOf(r), s.bases[r.Pattern]
	if !mayChange(r) || basis.alwaysWanted {
		return r, nil
	}
	if !basis.WithoutBarrier {
		// What the leader has been sent cannot be called back, so first see that it can be reached.
		if err := a.caller.Arrival.Await(r.Context()); err != nil {
			return nil, err
		}
	}
	heldUp := a.isHeldUp()
	if heldUp {
		if err := a.checkUnchanged(r, basis.Changed); err != nil {
			return nil, err
		}
	}
	if a.caller.HungUp() {
		return nil, errHungUp
	}
	hungUp, firstByte := a.hungUp, a.caller.Arrived
	ctx := wanted.While(r.Context(), func() error {
		switch {
		case hungUp():
			return errHungUp
		case heldUp && basis.ChangedSince != nil && basis.ChangedSince(firstByte):
			return errLate
		}
		return nil
	})
	return r.WithContext(consensus.WithRight(ctx, access.GrantOf(ctx))), nil
}

func (a *arrival) checkUnchanged(r *http.Request, changed func(*http.Request, Date) (bool, error)) error {
	if changed == nil {
		return errLate
	}
	span := a.caller.Gateway.SpanSince(a.caller.Arrived)
	has, err := changed(r, Date{a.caller.Arrived, span.From()})
	if err == nil && has {
		return errLate
	}
	return err
}

// CheckDate refuses a request that has been held up while something has changed. It is for what only the handler knows
// a request to rest on, and for a command's look at what it is about to change.
func CheckDate(r *http.Request, changed func(*http.Request, Date) (bool, error)) error {
	a := arrivalOf(r)
	if err := a.caller.Arrival.Await(r.Context()); err != nil || !a.isHeldUp() {
		return err
	}
	return a.checkUnchanged(r, changed)
}

// ResetRequest returns one that has a request's date, client and right.
func ResetRequest(r *http.Request) gateway.ResetRequest {
	c := arrivalOf(r).caller
	return gateway.ResetRequest{Arrived: c.Arrived, Arrival: c.Arrival, Quiet: c.Quiet, HungUp: wanted.Ended(r.Context()), Right: access.GrantOf(r.Context())}
}

func withArrival(ctx context.Context, a *arrival) context.Context {
	return context.WithValue(ctx, arrivalKey{}, a)
}
