package adminapi

import (
	"net/http"
	"strconv"
	"time"

	"readgate"
)

// A command need not be held up to be given up. At a node that merely lags it is slow, and no node can tell that from a cluster
// that is slow everywhere. But there is no need to: an operator who gives up goes on with another command, and that leaves a trace.
// So any command that is no longer prompt is refused once another operator's has overtaken it. Agents' writes do not count for this.

// CommandAgeHeader has the milliseconds since a command sent its first request. A request without it is a command of its own.
const CommandAgeHeader = "Command-Age"

// CommandIDHeader has the same text in all requests of a command, and in no other's.
const CommandIDHeader = "Command-Id"

// dateByAge returns when a request's command began, if the network has not held the request. That is long ago if all that is known is that it has been held up.
func dateByAge(header http.Header, arrived time.Time) time.Time {
	age, given := commandAgeIn(header)
	if !given && heldSinceIn(header) != nil {
		return time.Time{}
	}
	return arrived.Add(-age)
}

func commandAgeIn(header http.Header) (age time.Duration, given bool) {
	millis, err := strconv.ParseUint(header.Get(CommandAgeHeader), 10, 40)
	if err != nil {
		return 0, false
	}
	return time.Duration(millis) * time.Millisecond, true
}

func commandBegan(r *http.Request) time.Time { return arrivalOf(r).commandBegan }

// SlowSince returns the date of a request's command, and whether that has taken long enough to have been given up.
// Its position may be too early, above all at a node that lags. So what came after it is in doubt, and is not known to be later.
func SlowSince(r *http.Request) (since Date, slow bool) {
	a := arrivalOf(r)
	since.Time = commandBegan(r)
	if since.Time.IsZero() {
		since.Position = *a.heldSince
	} else {
		span := a.caller.Gateway.SpanSince(since.Time)
		since.Position = span.From()
	}
	return since, time.Since(a.commandEarliest) > maxPrompt
}

// CheckNotOvertaken refuses a request whose command is slow, if overtaken says that another operator's has come since.
func CheckNotOvertaken(r *http.Request, overtaken func(*http.Request, Date) (bool, error)) error {
	since, slow := SlowSince(r)
	if !slow || overtaken == nil {
		return nil
	}
	if has, err := overtaken(r, since); err != nil || !has {
		return err
	}
	return errOvertaken(r)
}

func errOvertaken(r *http.Request) error {
	code := readgate.Unavailable
	if _, given := commandAgeIn(r.Header); given { // a repeat would have the same date
		code = readgate.PreconditionFailed
	}
	return &readgate.Refusal{
		Code:   code,
		Detail: "The command was held up, and might undo a later one: see how things stand, and run it again if you still want it.",
	}
}
