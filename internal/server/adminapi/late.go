package adminapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"readgate"
	"readgate/internal/base/timing"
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
//
// A command may make several requests, and any of them may be the one that hangs. So the answer
// to one that was held up has its date, and the command's later requests count as held up since then.

// HeldSinceHeader has that date, as a position.
const HeldSinceHeader = "Held-Since"

// maxPrompt is less than anyone waits for an answer before trying another node.
const maxPrompt = 500 * time.Millisecond

// A Date is the first byte of a command.
type Date struct {
	Time time.Time
	// Position had been reached by then. For Basis.Changed it is that of the first request that was held up.
	Position readgate.Position
}

// A Basis says what a route's change rests on. The zero value, which a route has until RestsOn names another, is everything.
type Basis struct {
	// Changed reports whether that may have changed since a date. It is asked only for a request that has been held up.
	Changed func(*http.Request, Date) (bool, error)
	// ChangedSince, if set, is asked for such a request before each message too. It must not wait.
	ChangedSince func(time.Time) bool
	// Overtaken, if set, reports whether another operator has changed it since a date. It is asked for any command that is slow.
	Overtaken func(*http.Request, Date) (bool, error)
	// OvertakenSince, if set, is asked for such a command before each message. It must not wait.
	OvertakenSince func(time.Time) bool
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
	// commandBegan is its command's date. The command counts as slow from commandEarliest, which is at most maxPrompt before that.
	commandBegan, commandEarliest time.Time
	// newStamp is set if the answer is to have one.
	newStamp string
	// hungUp may be called from any goroutine, unlike the caller's.
	hungUp func() bool
	// lostTouch is Router.LostTouchSince.
	lostTouch func(time.Time) bool
	// inSocket is how long the request waited to be read, and upload how long its body took.
	inSocket, upload time.Duration
	// heldSince is set once it is known to be held up, or if it has come with that header.
	heldSince *readgate.Position
	// reached is set once the leader has been. The time that its handler takes is no wait.
	reached bool
}

type arrivalKey struct{}

func arrivalOf(r *http.Request) *arrival { return r.Context().Value(arrivalKey{}).(*arrival) }

func (a *arrival) age() time.Duration { return time.Since(a.caller.Arrived) - a.upload }

// isHeldUp reports whether the request has waited for a node that was paused or without a leader. The rounds of a cluster that is merely
// slow do not count: nobody is better off at another node, and a shard that is written all the time could then never be deleted.
func (a *arrival) isHeldUp() bool {
	if a.inSocket > maxPrompt || a.age() > maxPrompt && a.lostTouch(a.caller.Arrived) {
		a.hold()
	}
	return a.heldSince != nil
}

func (a *arrival) hold() {
	span := a.caller.Gateway.SpanSince(a.caller.Arrived)
	a.heldSince = new(min(span.From(), *cmp.Or(a.heldSince, new(span.From()))))
}

// awaitLeader returns once the leader has been reached. A node may hear one that it cannot reach, so a long wait counts too.
func (a *arrival) awaitLeader(ctx context.Context) error {
	if err := a.caller.Arrival.Await(ctx); err != nil {
		return err
	}
	if a.caller.Arrival != nil && !a.reached && a.age() > timing.RequestTimeout {
		a.hold()
	}
	a.reached = true
	return nil
}

// passDateOn gives the answer to a request that was held up its date, and the answer to one that lacked a stamp a new one.
func passDateOn(r *http.Request, answer http.Header) {
	a := arrivalOf(r)
	if a.newStamp != "" {
		answer.Set(CommandStampHeader, a.newStamp)
	}
	if a.isHeldUp() {
		answer.Set(HeldSinceHeader, strconv.FormatUint(uint64(*a.heldSince), 10))
	}
}

func heldSinceIn(header http.Header) *readgate.Position {
	if at, err := strconv.ParseUint(header.Get(HeldSinceHeader), 10, 63); err == nil {
		return new(readgate.Position(at))
	}
	return nil
}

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
		if err := a.awaitLeader(r.Context()); err != nil {
			return nil, err
		}
		if err := s.dateByStamp(r); err != nil {
			return nil, err
		}
	}
	heldUp := a.isHeldUp()
	if heldUp {
		if err := a.checkUnchanged(r, basis.Changed); err != nil {
			return nil, err
		}
	}
	if err := CheckNotOvertaken(r, basis.Overtaken); err != nil {
		return nil, err
	}
	if a.caller.HungUp() {
		return nil, errHungUp
	}
	hungUp, firstByte, earliest := a.hungUp, a.commandBegan, a.commandEarliest
	ctx := wanted.While(r.Context(), func() error {
		switch {
		case hungUp():
			return errHungUp
		case heldUp && basis.ChangedSince != nil && basis.ChangedSince(firstByte):
			return errLate
		case basis.OvertakenSince != nil && time.Since(earliest) > maxPrompt && basis.OvertakenSince(firstByte):
			return errOvertaken(r)
		}
		return nil
	})
	return r.WithContext(consensus.WithRight(ctx, access.GrantOf(ctx))), nil
}

func (a *arrival) checkUnchanged(r *http.Request, changed func(*http.Request, Date) (bool, error)) error {
	if changed == nil {
		return errLate
	}
	has, err := changed(r, Date{commandBegan(r), *a.heldSince})
	switch {
	case err != nil || !has:
		return err
	case heldSinceIn(r.Header) != nil: // a command repeats a 503, and would do so with the same date
		return &readgate.Refusal{Code: readgate.PreconditionFailed, Detail: errLate.Detail}
	}
	return errLate
}

// CheckDate refuses a request that has been held up while something has changed. It is for what only the handler knows
// a request to rest on, and for a command's look at what it is about to change.
func CheckDate(r *http.Request, changed func(*http.Request, Date) (bool, error)) error {
	a := arrivalOf(r)
	if err := a.awaitLeader(r.Context()); err != nil || !a.isHeldUp() {
		return err
	}
	return a.checkUnchanged(r, changed)
}

// ResetRequest returns one that has a request's client and right, and its command's date.
func ResetRequest(r *http.Request) gateway.ResetRequest {
	c := arrivalOf(r).caller
	reset := gateway.ResetRequest{Arrived: c.Arrived, Arrival: c.Arrival, Quiet: c.Quiet, HungUp: wanted.Ended(r.Context()), Right: access.GrantOf(r.Context())}
	if began := commandBegan(r); !began.IsZero() && began.Before(c.Arrived) {
		reset.Arrived, reset.Arrival = began, nil
	}
	return reset
}

func withArrival(ctx context.Context, a *arrival) context.Context {
	return context.WithValue(ctx, arrivalKey{}, a)
}
